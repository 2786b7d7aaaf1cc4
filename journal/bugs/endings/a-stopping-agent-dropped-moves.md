# A stopping agent dropped its pools' moves (T42)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** An owner moved a connection and wrote. The agent got SIGTERM before it had read the order, and the coflow completed without the bytes.

**Cause.** The agent closed a pool's connection with orders unread, both when it stopped and when it could not write an event.

**Fix.** It shuts the connection down instead, and reads the orders that have arrived. Each move among them counts as a loss. A kill [hid them for longer](a-move-died-with-its-agent.md).

**Cost.** A stop takes as much longer as those orders need.

**Tests.** `TestAnAgentThatStopsReadsTheMovesThatHaveArrived` in `internal/agent/tunnel`.
