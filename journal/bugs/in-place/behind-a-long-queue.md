# Connections in place behind an uplink's long queue (G83)

2027-01-08

All figures are simulated, at `--scale 250`. The simulated switches never drop a packet, and the simulated TCP has no congestion window, so queues grow far longer there than a real switch allows.

**Found by.** `torture`, once its seeds from 10000000 on drew DSCP and undeclared racks.

| seed | what broke | the cause | the change |
| --- | --- | --- | --- |
| 10000007, 10000036; 10000103 in place | `progress`, by up to 2.0 s; `tenant_share` | The simulator. Its switch gave a marked queue one message for each turn, even an empty one. That was about 1% of the uplink, and not the 10% that it claimed. | Deficit round robin, and no packet moves up into an earlier queue. The last two pass. |
| 10000105 in place | `progress`, 4.4 s | A kernel used a probe's credit before its agent knew that for a probe. So probes went to the marked queue, which grew to 1.3 MB, and caused more probes. | A lane that has stood still for 150 ms is unmarked. The longest stall of the first 40 s fell to 0.6 s. |
| the same | `tenant_share`, 14.7 s short after that change | Probes never waited for an uplink, and in place each is a whole segment. Those of 2,300 coflows filled 25 Mbps, and the slice yielded to them. | They keep to what the slice leaves of a declared uplink. No tenant is then short. |
| 10000111 in place | `port_capacity`, 119%; `progress`, 2.1 s | Credit waited in the opposite queue, and arrived in bunches. The kernel went on giving more, and the port kept room for only part of what was late. | The port keeps room for all credit that a queue holds up, and the kernel gives none meanwhile: 104.9%; 0.7 s. |
| 10000300, 10000301 in place | `port_capacity`, 114%; `progress`, 2.6 and 1.3 s | Nothing brakes a lane, so the slice alone lengthened an undeclared uplink's queue. | A sender whose bytes queue for 50 ms gets only probes: 104.7%; 1.5 and 0.7 s, in their first 45 and 50 s. |

The change for 10000111 has two halves. Room alone gave 104.9% and 1.9 s, and stopping the kernel alone 107% and 0.8 s. The last change, without those, gave 110% there, and took 10000116 from 102 to 121%.

**What failed.** Cancelling the probes beyond a fifth of the uplink kept the shares, but left a coflow still for 3.5 s.

**Fresh seeds.** With all changes, 10000500 to 10000512 passed in place, and 10000600 to 10000626 by streams. Of those, 2 and 13 have undeclared racks. The next of each was cut off for lack of time. Before the changes, 37 of 10000000 to 10000039 passed by streams.

**Still open.** 10000105 stalls for 1.2 s, and 10000306 for 2.2 s. They have two and four times the coflows that [a port of their uplinks' speed](../../../docs/in-place.md#port-capacity) can keep moving, which is T91. [Smaller probes](../../decisions/unit-probes.md) have since mended both.

G83 is the rest: 10000002 and 10000007 by streams, and 10000114, 10000116 and 10000300 in place. Each has an undeclared uplink of under half of one port, at least while it is halved. Windows, probes and the slice are in time of the port, so its queue reaches 0.4 s.
Two of those seeds also fail the audit's check of shares, on that uplink and in one run on a host's port. Agents now [estimate the uplink's capacity](../../decisions/estimating-an-uplink.md).

In the whole run of 10000301, one coflow ends unverified as its host's agent wakes from a pause of 348 s. The audit finds no fault on its connections, and fails `complete_after_ack`. [The promises allow that ending](../../measurements/the-tests-that-changed-since-0.2.0.md#the-fourth-reading).

**Tests.** `TestLargeProbesKeepToASlowUplink`, `TestCreditThatAnUndeclaredUplinkHoldsUp`, and for G83 `TestAnUndeclaredUplinkOfATenthOfAPort`.

## Shares are still short (G83, U34)

2027-01-09

Two small simulated cases show that, and are expected to fail. No fix was built.

| test | case | short by |
| --- | --- | --- |
| `TestSharesBehindAnUndeclaredUplinkThatTheSlicesOverfill` | The slices of four ports come to twice an undeclared uplink. | 26 s |
| `TestTheShareOfADeclaredUplinkWithNoLeader` | Eight hosts have a slice of 40%, and one's tenant is due nine tenths of it. It holds with a leader, or with a slice of 10%. | 38 s |
