# When a tunnel is over, and what it has carried

2027-01-05

Status: current

A black-box audit found that coflows with tunnels completed up to 5 s before their last read, and that some final counts were short.
Each finding became a test in `internal/agent/tunnel/completion_test.go` that failed on the old code.

## Early completion

The agent acknowledged a flow as soon as its last byte was in the program's socket. Most programs hid that, because their own direction stayed open until they had read the answer.
A program that had half-closed did not. And when an agent restarted, the FIN was already in the socket, so the program read on to a clean end after the coflow had completed.

- **Pass the FIN on, and then wait for the read.** The kernel forgets a socket once both ends have shut down, so there would be nothing to look at. It also leaves the clean end after a restart.
- **Withhold the FIN until the program has read everything.** The socket stays visible, and any failure before that is a reset. We chose this.

The agent's own send queue cannot say what has arrived, since an ACK may be delayed for 40 ms. So it asks `sock_diag` for the bytes that the program's socket has received, less those that are unread.
No event tells of a read, so the agent polls, with pauses of a quarter of the wait so far. Go's timers would round the first pauses up to a millisecond, so those use a timerfd.

The price is two look-ups for each direction. We timed 1,500 requests of 40 bytes with answers of 200, each on a new connection and each side reading to the end of the stream.
In three alternating runs on a busy shared machine (emulated, so only a rough guide), the median was 1.05 to 1.16 ms before and 1.14 to 1.34 ms after. Nothing is added for each byte.

A pooled connection waits likewise when it is parked, but a move ends the wait. Only two of its coflows can be open at once, and an echo server may need the next one before it reads on, so waiting there could deadlock.

## Short counts

The audit blamed agents' restarts during an outage, and we expected to find counts that had not been saved. They had been saved. The cause was the same with no restart at all, and for connections in place:
a seal names only the entrances, so the leader could complete a coflow before it had heard the far host. It then took the larger of all that was received and all that was sent.
Both sums are short if the unheard host has sent and received, which a request of 40 bytes is enough for. A restart only made the loss large, because it empties the sum of what was sent.

- **Wait for every far host.** The leader would have to be told who they are, and one that is dead or cut off would hold up a coflow whose bytes have all arrived.
- **Acknowledge each tunnel's flow with its size, as for streams.** Agents and the leader would have to remember every connection of a long-lived coflow.
- **Relay the far host's count.** Every message from a receiver already [carries its count](bases-and-tails.md), and relayed counts are already saved and repeated to a new leader.
  A sender now relays that count when a tunnel's flow ends, in the report that tells of the end. We chose this. It adds one count to a report for each peer with such a flow.

An entrance that is killed with tunnels open has nothing to relay, and only the last leader knew its exits. So a new leader also completes an inherited coflow with tunnels only once every host has reported, or after 3 s.
While a host is down, that delays such a coflow by up to 3 s after a failover.

## Results

These are emulated runs of the auditor's scenarios, with tunnels only.

| | old code | new code |
| --- | --- | --- |
| early completions, with agents restarting | 80 | none |
| short final counts in the same scenario | 4, by up to 4.3 MB | 2, by up to 175 KB |

In the two that are left, both agents of a tunnel were killed at the same moment. The agent is a tunnel's reader, so nobody holds a receipt, and no witness survives.
