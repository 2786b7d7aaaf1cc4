# An empty copy clears a failed one (GB5)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** In Go, a failed copy followed by an empty io.Copy ends cleanly and completes, if the job returns nil. That holds in place and through tunnels.

**Control,** which passes: no empty copy.

**Cause,** by reading. watch() sets sound after a ReadFrom of 0 bytes. Write guards against this.

**Still open.** No fix has been tried, and it has no test yet.
