# A tenant's calls depose a leader (X93, open)

2027-01-05

**How it shows.** A tenant sends `GetStandingTicket` or `Wait` without a pause, in the Go client's framing. With 50, 300 or 1,000 connections, a leader with one thread lost its term within 0.3 to 1.2 s.

**Cause.** Nothing bounds the rate of a tenant's calls. A reader that always has another frame may keep its thread for the scheduler's whole slice of 10 ms, and Raft's heartbeat waits behind all such readers.

**What was tried.** Each reader yielded after every call that goes to a handler, and after every 32 frames. The leader then withstood five of those six floods, but not `Wait` on 1,000 connections, and HTTP/2 would be untouched. An honest connection would also get only one call for each slice of any busy goroutine. So it was left out.

**What a fix needs.** A share of the processor for each caller, in all three protocols. It must not hold up an agent's connection, which all users of a host share.

**Test.** `TestATenantsValidCallsDeposeNoLeader` in `test/hostile`, which is expected to fail.
