# A tenant's calls deposed a leader (X93)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A tenant sent `GetStandingTicket` or `Wait` without a pause, in the Go client's framing. With 50 connections, a leader with one or two threads lost its term within a second, and one with four in 2.2 s. With 1,000 connections it took 0.2 to 0.4 s.

**Cause.** A reader that always has another frame may keep its thread for the Go scheduler's whole slice of 10 ms. Each step of a heartbeat waited behind all such readers, and a leader may be silent for only 250 ms.

**What was tried first.** Each reader yielded after every call. That left a thousand readers ready to run, and failed against `Wait`.

**Fix.** A caller's connections share one turn for each thread, and a reader needs one to take a frame. The others are then blocked, and not ahead of anybody in the scheduler's queue. A turn that has been in use for 1 ms lets all else run before it is passed on. No rate is set, so a caller may still use all of an idle processor. Agents' connections count as one caller, so one user of a host cannot make them wait for a tenant's turn.

The leader then withstood `GetStandingTicket`, `Wait` and `Register` on 1,000 connections, with one thread and with four, and also a flood that a follower forwarded. Another tenant's registrations took at most 0.23 s, on a crowded machine. [HTTP/2 is not covered](calls-over-http2-depose-a-leader.md).

**Cost.** Connections that wait for turns are served a call at a time, so fewer answers share a write. A thousand registrations at the same instant on 50 connections took about a fifth longer: 27 ms instead of 22 with one thread, and 17 instead of 14 with four. No difference showed in `BenchmarkBurst`. All of this was measured on a crowded machine.

**Tests.** `TestATenantsValidCallsDeposeNoLeader` in `test/hostile`. `TestOneCallersConnectionsTakeTurnsAndHoldUpNoOther` and `TestNoTurnIsHeldWhileAConnectionWaitsOrOnceItHasEnded` in `internal/net/rpc`.
