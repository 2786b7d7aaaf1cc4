# Fresh seeds in place

2027-01-08

Status: current

All figures are simulated, by `shufflefair torture --transports in-place`. The table has each seed's first run. A run was stopped after 120 s, and then has no verdict.

| seeds | scale | racks | code | passed | the others |
| --- | --- | --- | --- | --- | --- |
| 1300000 on | 250 | none | a draft of `62889148` | 21 of 23 | 1300001 is void, and 1300022 failed |
| 3300000 on | 250 | declared | the same | 22 of 22 | |
| 1310000 on | 1 | none | `1a6be3cf` | 6 of 8 | 1310001 and 1310005 were stopped |
| 3310000 on | 1 | declared | the same | 6 of 8 | 3310001 and 3310006 were stopped |
| 1320000 on, picked | 250 | none | `8dc4a927` | 2 of 3 | 1320078 failed |
| 3320000 on, picked | 250 | declared | the same | 5 of 8 | 3320065 was stopped. 3320095 and 3320114 failed |
| 3330000 on | 250 | declared | `25c98fa5` | 2 of 2 | the next was cut off |

The picked seeds are those of 200 whose host 0 has a tenth of its port, and in which no agent freezes for good. Three of those 11 failed, and one of the other 63.

## What failed

**1300022 broke `service_rollback`.** A coflow ran on a provisional ticket, and its registration was held up. Its leader died 1.3 s after its last byte, and had saved no count, since it adopted such tickets only after 1.5 s.
The next leader heard nothing of it from either host, and showed 0 bytes. That happens with streams too: `TestAProvisionalCoflowsCountOutlivesItsLeader`.
A leader now adopts after 0.4 s, and a real one looks for such tickets every 250 ms. Each adoption is one more entry in the log. What that costs an overloaded leader was not measured.
An adopted coflow also kept the default idle time-out for good. It now gets its own from the late registration.

**1320078 broke `progress`,** with a stall of 1.12 s. Without a lease and with a slice of 1%, a port of 2.5 Mbps grants a segment in two parts. Each of a coflow's 100 flows got its first part before any got the second.
A flow that has had a part now goes first: 0.54 s.

**3320114 broke `tenant_share`,** by 3.8 s, and by 4.8 s before [unit probes](../decisions/unit-probes.md). A tenant was due 38% of an idle uplink, and got 34%. Its credit waited for 44 ms in the opposite direction's queues, and the window was too short for that.
An overdue lane behind a slow uplink now has twice the window: 0.26 s. The seed passes by streams.

**3320095 still breaks `progress`,** with a stall of 2.0 s. That is T91: 300 coflows wait for a port of 2.5 Mbps that has no lease and a slice of 40%, which is over twice [its bound](../../docs/reference/bounds.md#connections-in-place).

**1300001 is void for `registration_durable`,** and broke no promise. An agent is frozen for good, so the run lasts 13 simulated hours, and the checker could not decide one history in 10 s.

**The older seed 10000301 failed a check that was wrong.** At `ad3844c7`, a connection ended well, and 20 ms later its entrance's agent was paused for 348 s. The other agent gave it up before the two had confirmed that end, so the coflow was unverified.
The promises allow that. The audit knew this cause only for an exit. It now also accepts an entrance that is paused for 55 s, from no later than a second after the connection's end.
