# Three faults that nobody noticed

2027-01-05

Status: current

Each of these left every process running and nothing moving. All figures are from real processes on one machine, with
the kernel dropping packets in a network namespace where there was a cut.

## A leader that no agent can reach

Raft is content while the members hear each other, so such a leader led on, with every host at the floor.

| option | |
| --- | --- |
| Step down when no report has come for a while | It flaps for ever when the agents are simply gone, and may pick another member that is cut off. |
| Compare the members' open connections | A cut connection stays open for 15 s, and a paused agent's for good. |
| Agents without a lease complain to the followers | A follower then knows only of the hosts that complain, so a leader keeps its place with half of the cluster lost. |
| **Agents beat towards every member, and the leader compares counts** | Chosen. Each hand-over raises the leader's count, so there is no cycle. |

A beat is one small frame a second, where the kernel sent a probe before. Agents followed a new leader **3.0 s** after the cut; before, not in the 8 s that we
waited. With all agents stopped there was no further change. A leader that is leaving reports unread because it is overloaded does not compare, since its successor would fare no better.
A leader that misses a tenth of the hosts or fewer stays.

## A cut during a handshake

The callee gives a connection up after 1.5 s without an acknowledgement, and its reset is lost in the cut. The caller has nothing to repeat, so it waited out the handshake's 10 s.

| length of the cut, s | 0.8 | 1.3 | 1.7 | 2.6 | 5.3 |
| --- | --- | --- | --- | --- | --- |
| from the heal until a flow was through, ms: before | 123 | 20 | 8,294 | 7,396 | 4,681 |
| now | 3 | 7 | 42 | 8 | 2 |

A shorter time-out would keep a slow peer from ever finishing, and the kernel probes no sooner than after a second. So while flows wait, a further handshake joins the first every 400 ms, which bounds the delay.

An open link had the same flaw when its flows waited in silence, for a reader or for the last acknowledgement: the first probe came after 15 to 20 s. Such a link is now probed every second.
And a greeting names the agent's incarnation, so links to one that lost power are dropped as soon as its successor calls.

## A receiving host that reboots

To the new agent the reopened flow looked like one whose reader had yet to come, and those wait for as long as their coflow lives. The sender knows better, and now says in its Open that the flow has had a reader.
A live client is back within 50 ms, so the agent waits 5 s, counted in its own reviews in case it is paused itself. The writer had its error 5.03 s after the agent's return, and none in 30 s before.

The price is that an application which is stopped for over 5 s just as its agent restarts loses its flows, with an error. We could not tell it from a dead one without keeping its process on disk.

## A sending host that reboots

The new agent knows nothing of the flow and never calls, so the reader waited out the minute that is meant for a cut. A new incarnation in a greeting is no proof that the writer is dead, and a
time-out from then on would fail a live writer whose link is cut next. So the receiver asks, once a second while the flow has no link, and only the sender's answer ends it.
The sender gives that answer once it has heard inquiries for 5 s, which leaves out its own pauses. The price is the same as above, for writers.
