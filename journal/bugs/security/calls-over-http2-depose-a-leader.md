# A tenant's calls over HTTP/2 depose a leader (X100, open)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it shows.** A tenant keeps 60 calls of `GetStandingTicket` in progress on each of 50 HTTP/2 connections. A leader with one thread loses its term within three seconds. With two and four threads it kept it, in one run each, but another tenant waited for up to 0.7 s. It withstood 1,000 connections of HTTP/1.1.

**Cause.** As in [X93](a-tenants-calls-deposed-a-leader.md), a heartbeat waits behind all that is ready to run. Here that is a goroutine for each request, which Go's server starts before any bound sees it.

**What was tried.** Each handler first waited for one of its caller's turns. The leader then withstood 50 connections in three runs, but not 500. It would also slow the calls that followers forward, so it was left out.

**What a fix needs.** Turns at reading the connections, in a layer under Go's HTTP/2 server. X89 needs the same.

**Test.** `TestATenantsValidCallsOverHTTP2DeposeNoLeader` in `test/hostile`, which is expected to fail.
