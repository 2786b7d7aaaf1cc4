# A refused dial counts as a connection (GB8)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** After a refused Connect, the Go job's only connection is reset and its block fails, with a clear error. Minor. That holds in place and through tunnels.

**Control,** which passes: no refused Connect.

**Cause.** The block counted dials.

**Fix.** It counts the connections that the job was given.

**Test.** `TestARefusedConnectIsNoConnectionOfAGoJob`.
