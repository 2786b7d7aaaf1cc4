# A released claim ends in one hop

2027-01-08

Status: current

In place, a small shuffle waited about 6 ms from its last byte to `complete`, where the wire needs 3.2 ms for all of it. The least possible is a report to the leader, one commit and the answer. Streams already take just that.

## Where the time went

We put temporary time stamps at each step, in all processes. The workload has four hosts on links of 100 Mbps, an all-to-all giant, and 100 shuffles of 40 KB from two hosts to one, 50 ms apart.
Each sender releases its claim after its last write. Figures are emulated, on three cores of a busy machine: medians in ms after the last read, of one run each.

| step | before | with `01db9ead` | and `d081ef2b` | streams |
| --- | --- | --- | --- | --- |
| The receiver confirms the flow. | 0.76 | -0.03 | | |
| The sender has the end of the way back. | 2.84 | -3.62 | | |
| The sender's claim is over, and it reports. | 3.08 | 0.73 | 0.71 | |
| The receiver's claim is over. | 3.68 | 1.62 | 1.82, and not awaited | |
| The leader has its verdict. | 4.69 | 2.10 | 1.69 | 0.09 |
| That is committed. | 6.71 | 3.42 | 3.13 | 2.16 |
| The job hears `complete`. | 7.26 | 3.76 | 3.83 | 3.03 |

**We had expected a tick or a poll, and found none.** There were five messages in a row: TCP's last ACK, the flow's Fin, the Fin of the way back, its Done, and the receiver's report. Each waited about 0.7 ms on a link that the giant keeps full.
A server that answered at once made it worse. Its host had not heard of the release, so that byte fell into the claim, and needed a grant and an ACK.

## Options

| option | result |
| --- | --- |
| **The sender tells of the release at once, with the flow's size.** | Chosen. The way back closes while the bytes still move, and the receiver confirms at the last read. The evidence is the same. |
| **The receiver does not hold the coflow for a way back that had no bytes.** | Chosen. It keeps the claim until the Done, so its judge can still ask. The leader also gets a tenth fewer reports: 162 a second, from 180. |
| The leader ignores far ends once every entrance is clean. | Not built. An open far end is the only sign of an entrance that the seal leaves out and that is cut off. |
| The leader takes the receiver's word, as for a stream. | Not built. It would save the last hop, but only the claim's own host can say that it has no other connection. |
| The leader takes an answer to the home's `Close` for one to its own question. | Not built. That answer is older than the seal's commit, and an agent that restarts in between could take a connection. |

The last would matter on an idle network. There the bytes are through before the seal is committed, which is 0.8 to 1.1 ms after the last read. The leader's question then takes 0.5 ms, and the ending's commit 0.9.

A connection whose signals do not pass is released as before, since the floor then needs both of its ends held.

## Results

These are emulated, at `f785806f` with each change switched off or on, in turn. They had six of 32 virtual cores (AMD EPYC), and Spark ran on the others. The first round overlapped its start. Cells are ms, for each of three rounds.

| | before | the early release | and the empty way back | streams |
| --- | --- | --- | --- | --- |
| beside the giant: the ending's median | 6.86; 5.79; 5.17 | 5.95; 4.07; 4.29 | 3.66; 3.23; 3.77 | 2.45; 2.40; 2.04 |
| its p99 | 15.5; 12.2; 12.2 | 12.6; 7.06; 7.79 | 7.96; 7.75; 7.68 | 5.74; 5.59; 4.22 |
| the shuffles' mean CCT | 20.7; 17.1; 17.3 | 22.1; 14.9; 16.7 | 15.7; 15.3; 15.8 | 12.4; 12.2; 11.7 |
| with no giant: the ending's median | 5.14; 2.68; 3.11 | 3.74; 2.35; 2.66 | 3.06; 2.19; 2.49 | |
| `peak --hosts 10`, one round: its median and p99 | 5.86 and 31.4 | | 2.98 and 8.72 | |

In that last round the small p99 slowdown went from 16.0 to 7.30. Of the 3.8 ms that are left beside the giant, 1.0 is the Done, 0.9 the report, 1.5 the commit and 0.3 the answer.

```console
shufflefair bench run w.jsonl --scale 250 --links 1 --headroom 0.03 --transports in-place --congestion cubic
```
