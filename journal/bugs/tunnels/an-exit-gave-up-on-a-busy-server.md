# An exit gave up on a busy server (K98)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A job made 300 uploads in turn to a server with a backlog of 5. Plain TCP delivered them all. Through tunnels the job failed with `target_failed` after about 215.

**Cause.** Connecting to a tunnel succeeds at once, so nothing held the client back, and the server's kernel ignored the SYNs for which it had no room. The exit gave up its dial after 5 s, because the entrance takes 10 s of silence for a dead agent.

**Fix.** An exit whose dial has taken 5 s opens the reverse flow, which answers the entrance, and dials on for as long as TCP does. That is about two minutes. If the dial then fails, the connection breaks as `target_failed`.
A pool's `open` still fails after 5 s. Its answer says that the server has accepted, and its owner has written nothing and can try again.

**Cost.** A client learns of a server that ignores all SYNs after two minutes, as without a tunnel, and no longer after 5 s. The connection counts towards the tenant's limit meanwhile.

**Test.** `TestAnExitWaitsForAServerWhoseBacklogIsFull` in `internal/agent/tunnel`.
