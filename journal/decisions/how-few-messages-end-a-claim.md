# How few messages end a claim

2027-01-10. Status: current. It follows [The first claim between two hosts](the-first-claim-between-two-hosts.md).

## The problem

The aim was three messages for a claim. It had six: each direction was opened, ended and confirmed. An upload with no answer had five.
By the profile, a message costs its two agents about 0.15 ms with their wake-ups, and 1.7 packets, since the two directions use two links and few ACKs can ride on anything.

## What each message is for

| message | why it stays |
| --- | --- |
| The client's `Open` | The server's host learns the coflow. |
| The server's `Open` | Its bytes need a flow at both gates, even one byte. Without bytes it goes with the end. |
| The client's release, or `Fin` | Only the client's host sees the release. |
| The server's `Done`, and its `Fin` | The upload was read, and the answer ends here. **These two are now one.** |
| The client's `Done` | The server's host may forget the claim. |

So a claim takes five messages, and four if its server writes nothing.

## The design

The flow back has the key of the first flow, with its last bit flipped. A flag on its `Fin` or `Open` stands for the first flow's `Done`.
If the release comes before the last read, the flow back puts off its end until that read. An open one waits until the next review at most, and one with no flow for 20 ms.

The flag is repeated on a new link, and a plain `Done` is sent if the flow back fails. A flow that was opened again gets no twin, since an earlier agent may have used that key.

## Measured

These are 3,600 flows of 20 KB among 24 hosts, in shuffles of six, on six cores of a busy machine. Each server answers with one byte.

| for a claim | before | after |
| --- | --- | --- |
| messages | 5.90 | 5.28 |
| packets on the links, with ACKs | 9.9 | 8.8 |

**No gain in time showed.** It is a fiftieth of the agents' work there by arithmetic, and equal runs differ by a tenth. In 39% of those claims the answer's ACK had yet to come when the upload was confirmed, so the two still left apart.
It costs a program that claims again before its server has read the last upload: that claim waits for the read, or 20 ms, and not just for a round trip.

## An ACK that was hurried for nothing

A claim that has told its end needs no ACK. But the release decided whether to hurry one before it had told the core. That cost a signal and an ACK whenever the last byte had left and was unacknowledged, as in each of the benchmark's fetches.
Together with the first trial below, such signals fell from 0.83 to 0.47 for a claim, and repeated ACKs from 0.17 to none.

## What did not help

| trial | result |
| --- | --- |
| [The server's host tells its end before the ACK too](how-few-messages-end-a-claim-release-back.patch). | Only 3.5% more claims ended in one message. Most of the others' answers were still waiting for credit. It would have made a rare path the usual one. |
| [The agent steps before it answers a claim](how-few-messages-end-a-claim-step-early.patch). With one thread the program can take its core, and the `Open` then left 0.6 ms late in one trace. | The median CCT was 9.2 and 8.9 ms, against 8.5 and 8.6, with a fifth more signals. A program that has written before the step needs one ask, and not two. |

## What was not built

| option | why not |
| --- | --- |
| **No last `Done`.** The server's host forgets a claim when it confirms the upload. | A client's agent that dies before it reads that word asks again, and would hear that the claim is unknown. One fault would then fail a coflow that has no word. A note that lingers for some seconds only moves that to a longer outage. |
| **No `Open` for the flow back.** Both cores make it by themselves, and its header rides on its first message. | It saves one message, and only for a claim of under 20 ms, since the cursor waits for the server's proposal. Each empty direction would cost both cores a flow. |
| **No flow for an answer that follows the release,** and is written before its host hears of that. It was a quarter of the benchmark's uploads. | The client's host keeps for the claim what a signal has announced. The server's cannot tell which bytes those were, and they need a grant. |
| **No first `Ack`,** which says that the reader reads. | Only a flow that outlives a review has one, and its sender gives it no share of the slice until then. |
| The flow back on the client's link. | It would save about three packets, mostly ACKs. One link for each pair of hosts would do that for all messages. |

## Where a claim's time goes

The agents took 3.6 ms for each of those flows, idling included, and the profile is flat. In ms:

| Go's scheduler and monitor | links' writes and reads | packets that prompt the kernel | the core's steps | taking up flows | applying orders | tickets' signatures |
| --- | --- | --- | --- | --- | --- | --- |
| 1.0 | 0.34 | 0.24 | 0.21 | 0.19 | 0.19 | 0.09 |

A claim makes about eleven prompts, nine looks at its socket and six notes. Nearly all of it runs on cold caches: the first claim of a batch takes three times as long as the next.
