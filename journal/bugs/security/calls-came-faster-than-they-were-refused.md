# A stranger's calls came faster than they were refused (X87)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A stranger wrote calls in the Go client's framing on 300 connections, as fast as he could. The coordinator passed 1,500 MB within seconds, and answered nobody for minutes. Eight connections cost a leader on one core its term.

**Cause.** The reader started a goroutine for each call, and read on. The bound on requests applied only once that goroutine ran.

**Fix.** The next frame is read only once the last call has a place or has been refused. Connections that have shown no token also share 2,000 calls a second for each thread, of which a forged JWT takes eight. At most 256 calls wait for an issuer's keys. The same attack now reaches 96 MB.
A tenant's flood of valid calls was then bounded in memory, but not in processor time ([X93](a-tenants-calls-deposed-a-leader.md)). The same attack over HTTP/2 is X89, in the [README](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues).

**Cost.** A hand-over between goroutines for each call other than `Register`, `Seal` and `Wait`.

**Tests.** `TestCallsThatComeFasterThanTheyAreRefusedAreBounded` in `test/hostile`.
