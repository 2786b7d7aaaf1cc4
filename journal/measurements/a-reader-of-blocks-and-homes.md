# A reader of blocks and homes

2027-01-08

Status: current

A reader who wrote none of it tried [blocks in place](../decisions/blocks-in-place.md), [`delivered` for connections and registration at the home](../decisions/homes.md), and [the new defaults](../decisions/no-switch-for-a-right-answer.md).
The records hold no wrong byte, short clean end, false `complete` or lost registration. Single cases found a hang and a false `complete`, which are mended, and a `delivered` that misses a host which the seal leaves out.
All figures are emulated: real processes in network namespaces, on two cores. The reader's programs are not in the repository.

## What was found

| finding | outcome |
| --- | --- |
| The far host of a block in place was cut off for good. The writer and its server still waited after 85 s, where a tunnel resets both after 65 s. That broke the error at each live end that `exactly_once` promises. | Mended in `b4ca00ee`: both are reset after 66 s. Its test needs `-long`, and failed before. A client that has half-closed is left to TCP's keep-alive, and its block raised after 217 s. |
| A ticket was used on a host that the seal did not name, and that was cut off from the home. The home said `delivered` with three bytes unread, 2 times of 2. The leader then failed the coflow. | Open. The home cannot know of that host without asking the leader. With the host named, or in reach, 22 cases were right. The manual now says so. |
| A server has `TCP_DEFER_ACCEPT` of 30 s. A block took 0.1 s through a tunnel. In place it failed after 15 s. | Since `8a00573e` it takes a tunnel after 0.3 s. The far agent needs the server's socket, which only a first byte creates. |
| The server's host translates the port. Through a tunnel the bytes arrive, unconfirmed. In place the block fails. | An upgrade step. |
| `8a00573e` took a tunnel for a translated port too. A server there wrote an item and closed. The block got the next item, and was `complete`. | Mended, with a test: it falls back only if the far kernel shows that the handshake is pending. A server could still accept between that look and the reset. That was not seen. |
| In place, a coflow completed although its server had skipped an urgent byte. A tunnel breaks instead. | That is TCP's own rule. The manual now says so. |
| `c.connect(...).send(x)` and `c.connect(...).makefile("wb").write(x)` now raise. The upgrade step covered only sockets that are kept. | The step is reworded. |
| A coflow that was rightly `delivered` can end `unverified`, if its seal lacks `received` and either agent of a connection restarts first. | Left. |

## Under faults

Three coordinators and four hosts of 100 Mbps ran 40 jobs at a time. Those were Python blocks, Go blocks, Go streams, and a connector on the agent's API that seals early and gives no word of its own.
Blocks raised, were cancelled, killed themselves, or forked a child that wrote the last byte or failed. Servers spoke first, closed first, read slowly, left the last byte unread, or reset in an answer.

Agents and coordinators were killed, paused, cut off, and restarted with old or empty disks. Hosts were also rebooted. In an outage all coordinators were killed or paused for 2 to 7 s.
Each reader compared every byte, and noted the time just before it asked for its last one. All processes shared a clock.

| run | faults | jobs | told `delivered` | told `complete` | acknowledged registrations | MB |
| --- | --- | --- | --- | --- | --- | --- |
| `a1e7f6ce`, one host with tunnels only | 0 | 1,142 | 596 | 235 | 234 | 198 |
| `a1e7f6ce`, failovers | 21 | 4,629 | 1,736 | 1,426 | 1,292 | 745 |
| `a1e7f6ce`, outages, one host with tunnels only | 21 | 3,631 | 1,541 | 906 | 903 | 592 |
| `b4ca00ee`, failovers | 31 | 7,058 | 2,666 | 2,321 | 2,063 | 1,142 |
| `b4ca00ee`, outages, 2% of packets lost | 22 | 5,268 | 2,309 | 1,408 | 1,277 | 805 |
| `b4ca00ee`, failovers, 32 active and 6 queued at most | 23 | 1,748 | 466 | 496 | 358 | 244 |
| `a8b12b5c`, failovers | 23 | 5,048 | 1,751 | 1,759 | 1,606 | 826 |
| the same, with the second mend | 23 | 4,725 | 1,643 | 1,654 | 1,463 | 738 |

| promise | what the checker looked for, and never found |
| --- | --- |
| `exactly_once` | A wrong byte, a short clean end, a request served twice, or a server left waiting. |
| `complete_after_ack` | `complete` or `delivered` before a last read, an ending that changed, or a sealed coflow that stayed active. |
| `registration_durable` | An acknowledged coflow that was missing at the end, or a name or ID given twice. This is less than a check of linearizability. |
| `no_silent_drop` | A live job with no answer, or a live job's ticket that was never registered. |

The other five promises were not checked. With one read in 200 removed from a record, the checker reported 16 false answers.

Of the 12,708 delivered coflows, 13 did not complete. Eight ended unverified, their own jobs had cancelled three, and two lost their seals in reboots of their homes.

## The guides of 0.2.0

These ran unchanged: the commands and `curl` of the API's page, `forward`, a shared ticket with and without `--hosts`, and a shared name. So did Python's two examples, asyncio and TLS, in place and through tunnels.
The Go jobs above make the calls of the Go block's example. A Python socket that is left open now raises, as the changelog says.
A loss failed its coflow also when the seal named only streams, or left out the loss's host.
