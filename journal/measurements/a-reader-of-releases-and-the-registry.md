# A reader of releases and the registry

2027-01-08

Status: current

A reader who wrote none of the product tried to get a wrong answer from the shorter endings in place, and from the rebuilt registry. It found none.
It found two defects of quotas. One is mended, and C150 was [later](../decisions/a-restart-frees-its-slots.md). All runs are real processes in network namespaces, on six shared cores.

## What was checked

The rig is that of [the reader of blocks and homes](a-reader-of-blocks-and-homes.md), with its streams, tunnels, Go and Python blocks, and faults. It has three coordinators and four busy hosts. These loads are new:

- **Warm connections** are claimed and released, through a pool or by plain calls, and claimed again while earlier coflows still end. Some jobs seal before their last write, read their answer after the release, or close or reset just after it. Some servers read their last byte late or never, or answer a block that has closed.
- **Sixteen callers** race to register, seal, cancel and look up shared and provisional names, while another lists all coflows.
- **Slow flows** have their counts read every 40 ms.

| the documents say | evidence | result |
| --- | --- | --- |
| Bytes arrive once, in order, and with no short, clean end. | 60,424 jobs | held |
| `complete` and `delivered` come after the last read, and no ending reverts. | the same, with 27,037 answers `delivered` | held |
| An acknowledged registration lasts. No answer shows less than an earlier one, and a list has each coflow once. | 492,090 calls, and 104 whole lists | held |
| A count never falls, never exceeds what was sent, and lacks at most 1 s after a failover. | 328 counts across a coordinator's fault | held; the oldest lacked 0.50 s |
| Every job gets an answer, and every ticket is registered or fails visibly. | all jobs but those that died in a reboot | held |
| All homes together keep to a limit, and another tenant still gets in. | 7 floods of a limit of 200, 6 with a fault | held |
| A ticket is void if its token is revoked before the commit. | 3 revocations with a home cut off, after the leader had seen its proof | held |

Of the delivered coflows, 41 ended unverified, 40 of them because an agent had restarted. Six lost their seal in a reboot of their home. The manual allows for both.

**Not checked:** `port_capacity`, `floor`, `progress` and `tenant_share` under faults, power loss of coordinators, the forgetting of ended coflows, and Spark. The registry's check compares each name's answers, and is no full search for a linearization.

## Every random run

| seed | code | seconds | faults | jobs | remarks |
| --- | --- | --- | --- | --- | --- |
| 1 | `fc38b095` | 15 | none | 2,207 | |
| 2 | `fc38b095` | 90 | 28 | 6,397 | 3 false alarms |
| 3 | `fc38b095` | 70 | 7, of coordinators | 4,492 | built to take a snapshot every 256 KB; a mistake in the rig left out the hosts' faults |
| 4 | `fc38b095` | 60 | 12, with outages | 4,723 | the same build; 1 false alarm |
| 5 | `fc38b095` | 60 | 14, of hosts, and 2% loss | 5,998 | 1 false alarm |
| 7 | `338eada5` | 210 | 66, of coordinators and an idle host | 29,346 | over 90,000 coflows kept |
| 8 | `338eada5` | 90 | 26 | 7,261 | |

In each false alarm the server read all but the planned last byte and reset the connection, and the client's write of that byte then failed. So all that was written had been read.
From seed 6 on the check excuses that byte, but only if both ends recorded just this. Nobody else has reviewed that change.
Seed 6 ran for 6 s with a planted defect, which confirmed a released flow one byte early. The check raised 99 alarms.

## After a restore, new coflows ended unverified (mended)

A restore flags the backup's quotas, since the lost history may have ended any of their coflows. But homes went on admitting from them, as they do for up to two minutes.
Four homes registered and sealed through three restores. Of the coflows that ended outside the undone spans, 1,354 of 2,337 were unverified. Since `338eada5` the leader recalls such quotas, and 9 of 1,219 were.

## Restarts of agents use up the room for quotas (C150)

An agent that restarts, even cleanly, leaves its quota for the leader to fence after 11 minutes. Its slots stay taken, and quotas come only from the lower half of a tenant's limit.

Five homes each registered 10 coflows a second, under the default limits, while one agent was restarted about every 5 s. After the first round all five still admitted, also in an outage. Each home that restarted a second time got no quota.
After that round no home admitted anything, and no coflow could start in an outage. Seed 2 got there too, and one of its homes had no quota after the fifth restart.
No answer is wrong, since registrations then wait for the leader.

| option, none built | what it needs |
| --- | --- |
| The next agent releases the quota that it resumed. | It must first have handed over all that it owes, and leave jobs a minute for tickets that it never saw. That changes the checked model, and does nothing for a reboot. |
| A stopping agent releases its quota. | Its successor could then admit nothing if an outage began meanwhile. |

## Late commits at the peak

One run of `workload peak --hosts 100` and `bench run --scale 250` had shown commits about 0.73 s late. These are single emulated runs of smaller clusters, on six cores. The leader never changed.

| hosts | cores busy, at most | generator late, p99 | registration until durable, p50 / p99 |
| --- | --- | --- | --- |
| 20 | 68% | 5.7 ms | 4.4 / 22 ms |
| 30 | 99% | 361 ms | 32 / 662 ms |
| 50 | 100% | 1,837 ms | 445 / 6,566 ms |

With 30 hosts the 20 slowest began within 1.4 s of each other, in the burst. The delay came only when the cores were full, and the generator itself was then late too.
So a shortage of cores (T343) is the likely cause of the first sighting, which was not repeated. The audit called both larger runs stalled, and found `progress` broken with 50 hosts.
