# A tenant's calls over HTTP/2 depose a leader (X100, X89)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it shows.** A tenant keeps 60 calls of `GetStandingTicket` in progress on each of 50 HTTP/2 connections. A leader with one thread loses its term within three seconds. With two and four threads it kept it, in one run each, but another tenant waited for up to 0.7 s. It withstood 1,000 connections of HTTP/1.1.

**Cause.** As in [X93](a-tenants-calls-deposed-a-leader.md), a heartbeat waits behind all that is ready to run. Here that is a goroutine for each request, which Go's server starts before any bound sees it.

**What was tried.** Each handler first waited for one of its caller's turns. The leader then withstood 50 connections in three runs, but not 500. It would also slow the calls that followers forward, so it was left out.

**Fix.** Each frame of a client's HTTP/2 connection takes one of its caller's turns, as a call in the Go client's framing does. So requests start no faster than a millisecond of reading for each round of Go's scheduler.
A layer under TLS would not do, since one record holds over a thousand requests. Go's server accepts nothing between TLS and HTTP/2, so a second server gets the connections in the clear.
Connections that have shown no token share one set of turns, for X89: a thousand of a stranger's made a member hold 1 GB.
The turns alone did not mend that. The member still grew by 60 MB with each wave of a thousand connections, because Go's server restarts its idle timer as it closes a connection's streams, and the timer holds the connection for two minutes. We now keep that timer ourselves.

**Cost.** A buffer of 16 KB for each such connection, and an idle one is closed without a GOAWAY.

**Tests.** `TestATenantsValidCallsOverHTTP2DeposeNoLeader` and `TestRequestsOnManyHTTP2ConnectionsAtOnceAreBounded` in `test/hostile`.
