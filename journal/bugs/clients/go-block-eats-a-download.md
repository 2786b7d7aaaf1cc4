# A Go block discards what a goroutine is still reading (GB4)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it shows.** A goroutine still reading when its Go job returns gets part of a 5 MB download, and then a clean EOF; the block is complete. 11/25 in place, 8/25 in tunnels.

**Control,** which passes: the job waits for its reader.

**Cause,** by reading. Conn.finish discards from the descriptor that the reader uses, and Conn.Read ignores c.closed.

**Still open.** No fix has been tried, and it has no test yet.
