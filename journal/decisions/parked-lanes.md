# Parked lanes

2027-01-10

Status: current. **A lane that waits sends no message, and wakes no agent. That takes a fifth off the messages and a fifth off the steps of 40 slow hosts.**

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
- **Pings** decide whose flows dilute the slice, which matters only while a tenant has reservations on the port. Then every quiet peer is pinged, as before. A tenant whose peers are all frozen falls behind, and so makes those itself.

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

**Costs.** With n quiet peers and no use of the slice, a paused one is noticed after up to n × 300 ms, and not after 350 ms. Its own kernel pays the floor meanwhile. The first signal that a path loses may wait 300 ms or more for its repeat. A receiver's figure for a wide coflow's bytes lags by seconds. Pauses of under 20 ms can go unnoticed on a host that has only lanes.

## What did not work

- **The longer sleep on congested paths.** A medium coflow's slowdown on a full uplink rose from 1.43 to 1.58. Flows that yield rely on the short one.
- **Credit that expires 5 ms later.** That slowdown rose from 1.41 to 1.53.
- **Keeping credit while its agent was late.** We did not build this. Of 7,800 returns, 4,500 came after the port had really served better flows for 8 ms, so it would have saved 1% of the packets.
