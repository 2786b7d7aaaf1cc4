# A pool dropped bytes that no client took (K133)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A server hands each connection an item at once. A pool's `open` reached it, and then ended before a client had connected: its owner closed it, or its patience ran out while the exit stood still. The item was read by nobody, and the coflow completed.
So did a coflow whose owner connected twice to one port of a pool before the agent had accepted, and wrote to both.

**Cause.** An `open` with no client counted as unused, whatever its server had done. And a pool's port closed after its first connection with no look at its backlog.

**Fix.** A pool's port now closes as a `once` port does, with the same code. An entrance counts an unused `open` as broken if a byte of the server's has arrived.
An exit does so if the server has written and its flow to the entrance never had a reader, so that none of it can have left. For that, an agent now tells its tunnels' writers when they have met their readers.

**Cost.** A pool whose server sends a greeting now fails its coflow with an `open` that it gives up, unless the seal accepts broken connections. Where the agent cannot guard its ports, a pool's new connection waits for [a walk of the host's sockets](other-sockets-held-up-a-port-for-one.md), about 3 ms on an idle host.

**What is left.** K133 [stays open](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues) for bytes that neither end knows to be lost in time: they are on their way when the `open` ends, the server resets before they have crossed, the seal overtakes the exit's report, or an agent dies first.
A dial that fails [has been counted since T251](../tests/a-failed-dial-dropped-a-servers-bytes.md).
Counting every unused `open` as broken would close that. But it would fail the coflows of all pools that try a dead host and then another, although most servers never speak first.

**Test.** `TestASecondConnectionToAPoolsPortFailsItsCoflow`, `TestWhatAServerWroteToAnUnusedOpenFailsItsCoflow` and `TestWhatAServerWroteToAnUnansweredOpenFailsItsCoflow` in `internal/agent/tunnel`. `TestWhatAServerWroteToAnUnusedOpenFailsItsCoflowBeforeItArrives` shows what is left.
