# A park left bytes behind, and a move gave them to the wrong coflow (T7, A2, A13)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A program wrote 2 MB and parked. Its coflow completed with 132,880 bytes delivered. After a `move`, 4 of 300 counts were off by up to 70 KB.

**Cause.** An order stopped the reading of the socket at once. Orders and bytes travel on different sockets, so either could overtake the other. The exit ended its direction whenever it heard of the move.

**Fix.** A binding ends at an offset: the order's `written`, or else what the kernel shows the program to have written. Before the agent forwards bytes, it applies the orders that had arrived by then.
The exit takes its offset from the kernel when the forward flow ends, and only then passes on the next coflow's request. No move is skipped any more, so moves queue, within a bound for each tenant.
A program's close ends its binding in the same way. Spark's plugin sends a move before the request that follows it.

**Cost.** Three more system calls for each batch of a pooled connection's bytes, and a look at the server's socket for each move. A move waits for the far agent's answer to the one before. `close` can take 1 s. Orders have the new field `written`.

**Tests.** `TestBytesWrittenBeforeAParkBelongToTheirCoflow`, and those in `offsets_test.go`, in `internal/agent/tunnel`; the audit's `parked-too-soon` and `pool-handovers`.
