# A move died with its agent (T21)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A pool's owner sent `move` and wrote, and the agent was killed before it had read the order. The coflow completed without those bytes.

**Cause.** A pool's socket, like [a tunnel's port](an-idle-port-failed-its-coflow.md), takes a program's word while the agent stands still, and its contents died with the agent. The system had to guess. It guessed well of pools, and ill of ports.

**Fix.** The sockets outlive the agent. With its first port or pool, an agent starts a *survivor*: a second process of the same binary, which is given copies of them and does nothing else.
When the agent has died, the survivor notes which ports hold no connection and which moves are unread, writes that to a file beside the ledger, and exits. The next agent waits for it, and reads the file before its first report.
An idle port is then settled, and an unread move is a loss of the coflow that it names, and of no other. Owners need not change.

Nothing may fall between the two processes:

- The agent only peeks at orders. It takes them out of the socket once their moves are in the ledger.
- It withdraws a port before it accepts a connection, and gives it back with a tally that counts that connection.
- The survivor looks only when all of the agent's sockets are closed, so a later move can be followed by no write that succeeds. It also reads the orders that were still in the owner's socket.

If the survivor dies too, as in a container whose first process was the agent, nobody guesses well. A port fails its coflow, as before. A pool may have been moved to any coflow of its tenants, so [their records](one-tenants-pool-failed-all-coflows.md) on that host count as lost, as after a reboot.

**What was rejected.**

- An answer to `move` that owners wait for. It costs a round trip for each fetch, and does nothing for the owners that exist.
- Always failing the coflows to which a dead pool could have been moved. Nearly all of them have lost nothing. That is now only the last resort.

**Cost.** One more process on a host with tunnels, of about 20 MB, most of them shared. A port takes a second file, and a connection two messages to the survivor. A batch of orders with a move waits for one append to the ledger before the next is read.
After a kill, an agent's start waits some milliseconds for the survivor, and 3 s for one that is stuck.
A crash that takes the survivor along fails each older coflow of a tenant that had a pool, if its seal names the host, or no host, and does not accept broken connections.

**Tests.** In `internal/agent/tunnel`: `TestAMoveThatDiesWithItsAgentMakesNoCompleteCoflow`, `TestAMoveThatItsAgentNeverReadMakesNoCompleteCoflow`, and those of `survivor_linux_test.go`.
