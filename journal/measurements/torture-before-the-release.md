# Torture on fresh seeds, before release 0.3.0

2027-01-08

Status: current

All figures are simulated, by `shufflefair torture --scale 250`, unless a row gives another scale. A reader who wrote none of the scheduler ran them, after homes, racks, relays and the kernel's grants had come together.

## The sweeps

Seeds from 2,000,000 on have racks. From 5,000,000 on they have racks too, and the even ones have relays. No rule was tuned to the seeds of the last five rows.

| commit | seeds | transports | passed | failures |
| --- | --- | --- | --- | --- |
| `2b822f60` | 810000 on | streams | 59 of 60 | 810058 `no_silent_drop`, mended |
| `2b822f60` | 2100000 on | streams | 59 of 60 | 2100033 `tenant_share`, `progress`, `port_capacity` |
| `2b822f60` | 5100000 on | streams | 58 of 60 | 5100029 and 5100059 `tenant_share` |
| `2b822f60` | 910000 on | in place | 34 of 40 | 910034 `complete_after_ack`, mended. 910001, 910003, 910010, 910030 and 910039 `progress` |
| `7a7282af` with the change of `f84458e3` | 820000 on | streams | 100 of 100 | |
| the same | 930000 on | both | 56 of 60 | 930001, 930002 and 930020 `progress`. 930001 `floor`. 930013 void |
| `f84458e3` | 840000 on | streams | **99 of 100** | 840011 `tenant_share` |
| `f84458e3` | 2300000 on | streams | **77 of 80** | 2300016, 2300025 and 2300064 `tenant_share` |
| `f84458e3` | 5300000 on | streams | **76 of 80** | 5300034, 5300039, 5300065 and 5300067 `tenant_share`. 5300065 `progress`. Only 5300034 has relays |
| `f84458e3` | 940000 on | in place | **33 of 40** | 940000, 940010, 940028 and 940037 `progress`. 940011 `port_capacity`. 940034 `floor`. 940020 void |
| `f84458e3` | 950000 on, at `--scale 25` | in place | **23 of 24** | 950009 `progress`, 1.53 s |

No seed showed a false `complete`, or broke `exactly_once`, `registration_durable` or `service_rollback`. The two void runs broke nothing, but the search for an order of one name's calls ran out of its 10 s on a crowded machine.

## What was mended

**A new leader forgot a coflow before its job could ask (810058).** The coflow completed just before an outage of 335 s, which is longer than `retain-for`. Its registration was still unanswered. The next leader forgot it at once, and told the job to send everything again.
A leader now forgets nothing in its first minute. A whole `retain-for` would hold names for longer after every failover, and waiting jobs ask within seconds.

**A dead agent's late report passed for a start (910034).** It came 1.6 s after the successor's first. The log recorded the dead agent again, and then the live one, whose coflows ended unverified.
The planner now drops a report that the replaced agent had sent before it was replaced, by that agent's own clock. To drop all its reports would be wrong, since the agent that was heard second may be the dead one.

**The audit blamed a sound failure (1700009).** An entrance's agent froze for good, its exit gave up with bytes missing, and the coflow failed. The audit looked for a break only at the entrance's program, which sees none behind a frozen agent.

## G81: an uplink that is slower than one port

This has since been [mended](../decisions/slow-uplinks.md).

Of the 280 seeds with racks, 148 have such an uplink. Ten of those failed, each with a slice of 25% or more, and none of the other 132. The worst left a tenant 46 s of its share short.

In 2100033 the slice's overdue bytes were nearly all that entered the slow rack, and round trips were 200 to 340 ms. The paces swung between 1% and 100%. Three causes are likely, and none is proved:

- Each port has one pace for all its congested paths, so a prompt sample from one path raises it for another.
- Overdue bytes yield port by port, whatever each port's flows are due.
- Windows and frames are in time of the port, and a probe's expired credit shuts out its whole peer.

These changes were tried, and none was kept. The figures are the worst shortfall in seconds, whose limit is 1.

| change | 2000010 | 5000100 | 2100033 | 5100029 | 5100059 |
| --- | --- | --- | --- | --- | --- |
| none | 3.0 | 2.2 | 16.6 | 7.7 | 1.01 |
| a window in time of the uplink | 2.0 | 0.9 | 18.0 | 18.4 | 20.6 |
| frames too | 1.5 | 0.98 | 14.6 | 0.8 | 1.7 |
| a pace of at least what the port's flows are due | 3.6 | 3.1 | 32.7 | 2.6 | 10.7 |
| all three | 1.3 | 0.9 | 26.7 | 1.2 | 13.4 |
| those, a smaller window of asks, and a pace that remembers the worst delay | 3.3 | 16.6 | 24.9 | 0.7 | 0.9 |
| credit that lasts two round trips | 3.0 | 0.8 | 29.2 | not run | 24.6 |

The last kept `port_capacity` in those seeds, but not in 2000026 with both transports. A pace for each far rack was not tried.

## Not mended

[Probes by coflow](../decisions/probes-by-coflow.md) has since traced the first three.

- **In place, `progress`,** by up to 2.8 s. These runs were not traced. They resemble [T91](in-place-in-the-simulator.md#what-still-breaks), though 940028 and 940037 have no port below 100 Mbps. Seeds 800107 and 800119 still fail with both transports.
- **In place, the limits (G82).** In 940011 a port of 10 Mbps granted 105.8%, which is less than a segment too much, while all coordinators and a peer's agent were killed. In 940034 one flow got 8.6% more than the floor allows, 0.8 s after its agent's restart. Neither was traced.
- **840011** is probably the audit's strictness. A host that was cut off for 64 s missed changes of the slice from 10% to 1% and then 25%. The audit held it to 1%, and so also forgave only a second of that. The tenant was a few kilobytes short, which is far less than a second of either other slice. The audit was left as it is.
- **1700008** with relays forced passes on `f84458e3`, at scales 1 and 250, and so does 5000102 on `2b822f60`. Their earlier failures stay unexplained.
