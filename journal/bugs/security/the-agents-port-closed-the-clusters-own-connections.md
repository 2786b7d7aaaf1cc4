# The agents' port closed the cluster's own connections (X26)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** After a restart of all coordinators, 2,000 agents dialled at once, and the log said `closed the oldest of too many connections`.

**Cause.** The port allowed 1,024 connections that had shown no certificate yet, whatever the size of the cluster.

**Fix.** It allows one more for each host in the directory.

**Cost.** A stranger may hold that many more handshakes open.

**Tests.** `TestEveryHostOfALargeClusterMayDialAtOnce` in `internal/net/control`.
