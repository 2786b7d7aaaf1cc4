# Parked lanes

2027-01-10

Status: current. **A lane that waits sends no message, and wakes no agent. That takes a third off the messages of 160 slow hosts, and a fifth off their steps. On fast ports with full cores, only a few lanes are under way, which gives half of CUBIC's small p99 at about its mean. The slow hosts still miss their targets.**

## The problem

On 160 hosts of 25 Mbps, agents took 2.7 times all of plain TCP's processor time, and the work followed open flows times time. We counted each message by the line that sends it, on `tools/limits/run flows` with 48 hosts.

| thousands | cause |
| --- | --- |
| 23 | Each lane that had moved was announced in every review. |
| 14 | Each expired credit was repeated, its sender answered, and the receiver answered that with the same credit. |
| 13 | Each quiet peer was pinged four times a second, and answered. |
| 3 | Each lane that stood still repeated its ask. |
| 67 | Opening and ending flows, the slice, probes and readers. |

Of 10,000 relayed signals, at most 717 were news to the other kernel. The rest took a late peer for a lost packet.

## Rations

A port now sends one announcement in a review, and one ping and one repeat in 300 ms, however many lanes it has (`host/ration.go`).

- **Announcements** only refresh the receiver's figures. Counts come from the client's own cursor, and ranks from the gates and the signals. The lane with the most unannounced bytes, times their age, goes first, so none starves. The room that each port kept for a burst of announcements is gone.
- **Repeats** are samples. A kernel says whether a relayed signal was news, and a sender tells its receiver. For 5 s that peer's signals are then repeated as promptly as before. A small coflow that has stalled is never rationed. A receiver no longer relays the same signal twice on one link.
- **Pings** decide whose flows dilute the slice, which matters only while a tenant has reservations on the port. Then every quiet peer is pinged, as before. A tenant whose peers are all frozen falls behind, and so makes those itself. A reservation no longer brings a ping of its own.

`TestTenTimesTheWaitingLanesAddNoMessage` has 20 and then 200 lanes. Their messages in a second were 228 and 1,004 when they took turns, and 54 and 235 when they waited. They are now 32 and 30, and 46 and 46.

## Alarms

We also counted each step by the timer that caused it. A host with waiting lanes woke every 2.5 to 5 ms to notice its own pauses, and for each expiry, of which 19 in 20 were void by then.
With only lanes on clear paths it now sleeps for 10 to 12.5 ms, which a sweep ends anyway. A deadline has an alarm of its own only if a flow waits for the window that it frees.

| 40 hosts, thousands | messages | steps | of those: watching for pauses | expiries | senders' deadlines |
| --- | --- | --- | --- | --- | --- |
| before, real | 70 | 280 | | | |
| rations | 55 | 283 | 38 | 13 | 8 |
| rations and alarms | 56 | 229 | 4 | 1 | 4 |
| before, simulated | 42 | 352 | 36 | 16 | 18 |
| rations and alarms, simulated | 34 | 295 | 0 | 3 | 12 |

These are single runs on six shared cores, whose times differ by 40% from run to run, so we quote only counts.

On 160 hosts and 32 quiet cores, one run had 500,000 messages, 1.25 million steps, a mean of 1,735 ms and a longest stall of 0.71 s. Four runs without these changes, on other machines, had 723,000 to 813,000, 1.52 to 1.61 million, 1,945 to 2,484 ms and 0.89 to 1.45 s. CUBIC's mean is 860 ms. The small p99 stayed at about 540, since those shuffles wait for their opens.

**Costs.** With n quiet peers and no use of the slice, a paused one is noticed after up to n × 300 ms, and not after 350 ms. Its own kernel pays the floor meanwhile. The first signal that a path loses may wait 300 ms or more for its repeat. A receiver's figure for a wide coflow's bytes lags by seconds. Pauses of under 20 ms can go unnoticed on a host that has only lanes.

## Places

With 8 hosts of 25 Gbps on 32 cores the gates never bind, and every lane moves at once. Our first cure was [narrow windows while the agent is late](parked-lanes-narrow.patch). But an agent in real time is punctual beside starved jobs, and on six cores that mode came on in some runs and not in others.

We wanted no mode at all, and found that one is needed. Few lanes gain only by leaving the port idle for the sake of the cores. A host whose connections are each limited to 5 Gbps, as in some clouds, looks the same from its lanes, and two of them would carry 10 of its 25. In the simulator, which has no cores, one place costs 47% of the mean and two cost 9%.

So a fast port with waiting lanes reads `/proc/stat` ten times a second (`host/places.go`). While under a fifth of the cores' time is idle and the kernel has over half, it has four places, or half of what it had if that is more. Otherwise they grow by one, and beyond 16 there is no limit. A lane with any ask or credit out takes a whole place, however few its bytes. Each class of coflows counts only its own lanes and those above it, and the slice, probes and short messages need none.

The first form halved down to one place:

| `bytes32`, in turn on quiet cores | small p99 | mean CCT, ms | thousands of packets |
| --- | --- | --- | --- |
| narrow while late | 141; 181; 127 | 874; 581; 433 | 4,289; 3,690; 3,486 |
| places | 93; 54; 92 | 1,062; 679; 820 | 3,438; 3,207; 3,321 |
| places, with a frame in hand and whole asks | 77; 41; 74 | 602; 497; 492 | 2,954; 2,876; 2,905 |
| CUBIC, one run | 104 | 372 | 2,852 |

The first run of places lost 16 core-seconds to the hypervisor. That form halved the p99 and cost a third of the mean, since a lone lane waits for its agents between frames.
In single runs on another machine, one fixed place had 149 and 1,098 ms, and a limit of two fifths idle had 89 and 915 ms. So we raised the least number, and timed that on a third machine, with no longer turns:

| `bytes32` | small p99 | mean CCT, ms |
| --- | --- | --- |
| narrow while late, one run | 106 | 450 |
| two places at least | 49; 50 | 499; 408 |
| **four places at least** | 57; 43 | 407; 332 |

CUBIC had about 104 and 380 ms on the other machines, and did not run on this one.

**Costs.** Where other work of the kernel fills the cores, such as a disk's, slow connections can hold all places. A host under a quota of processor time has idle cores, and so gets no places.

## Deadlines that follow the agent's lag

An agent that waits for a core finds all deadlines passed. A lane's ask now waits longer by the agent's average lateness, of up to 50 ms, and its credit by three times that (`host/lag.go`).

On 56 hosts that overload six cores, returns of credit fell from 27,000 to 9,000, and signals by a tenth. But more credit expired, so all packets stayed at 1.6 million, and the mean was 3,330 ms against 3,110. We first dropped it for that.
On 160 hosts and quiet cores, one run had 975,000 signals, 4.53 million packets and a mean of 1,681 ms, against 1,124,000, 4.78 million and 1,735 ms on another machine, before flows opened in fewer messages. So it saves signals, and no gain in time is shown.
After those runs we left lateness of under 1 ms and of over 100 ms out of the average, so that a punctual agent and a paused one behave as before. That form was not timed.

## What did not work

- **The longer sleep on congested paths.** A medium coflow's slowdown on a full uplink rose from 1.43 to 1.58. Flows that yield rely on the short one.
- **Credit that expires 5 ms later.** That slowdown rose from 1.41 to 1.53.
- **Places for large coflows on slow ports,** whose asks then wait 20 ms. In two pairs the small p99 was 226 and 185 against 286 and 239, and the mean 1,352 and 1,175 ms against 1,213 and 1,149. That is within the noise, and 160 hosts gained nothing. In the simulator, one place nearly doubles the mean.
- **[Repeating a waiting probe every 300 ms](parked-lanes-probes.patch),** and not in every review. On the 56 hosts, repeats stayed at 7,600 against 7,300.
- **Taking any relayed news for a loss.** A probe's message leaves before its signal, so it lifted the ration on sound paths. Only a repeat counts now.

## What stands in the way

On those 56 hosts, 145,000 messages were left before the slice's pings were cut. Opening and ending flows took 51,000, the slice 30,000, probes and their repeats 25,000, and readers 12,000. Rations took 16,000, and relays of asks most of the rest. With one ping for each peer, answers fell from 23,000 to 16,000 in one run, but reservations rose from 18,000 to 24,000, so that gain is not shown in the total.
Two thirds of all steps have an event for their cause, and most others pace a port frame by frame. Neither depends on the lanes that wait.
