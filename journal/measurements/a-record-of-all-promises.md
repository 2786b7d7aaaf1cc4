# A record of all promises

2027-01-09

Two independent testers recorded clients under kills, pauses, cuts, loss, outages, reboots and lost disks, on three coordinators, six hosts, six pods and two racks.
With direct checks beside the record, they judged 142 promises that a reader had listed from the documents of 0.3.0. *Held* covers only the cases that they ran, and clears no known issue.

| commit | jobs | held | broken | unchecked |
| --- | --- | --- | --- | --- |
| `2c4800b1` | 32,559 | 128 | 11 | 3 |
| `5f9a55f3` | 26,898 | 126 | 13 | 3 |

No byte was lost or wrong. The breaks are RG1 to RG6, RK1, RK2 and T352, by which a booting host's port carried 182% of its capacity. A tenant that split its load got 56 to 68% of a port, and 48% unsplit.
In a harsher first run, a port without a lease carried 53.1%, against a limit of 52. We guess at U30 or U31, but did not trace it.
1,000 real agents, 10,000 hosts and a hostile client of shared memory are unchecked.

The first tester had corrected several checks after they failed, and the second judged those. One tolerance hid RK1. Two excuses were too wide, and covered six coflows that look like VC1, U16 or U20.
One cut download in a pool ended unverified, and not failed, which nobody has confirmed.

## The outside audit

| commit, seed | coflows | violations |
| --- | --- | --- |
| `6c2c3182`, 953 | 19,233 | 16 of `exactly_once`, and 511 of `complete_after_ack`. The agents ran in a user namespace, and so could not see deaths. Root's now keep their capabilities. |
| `0e64952b`, 953 | 18,966 | 13 and 5 of those, and 3 of `progress`, of up to 2.6 s |
| `0e64952b`, 954, in place | 20,747 | 2,747, 5 and 6. This seed encrypts, so every claim was refused, as is right. A run in place now encrypts nothing. |

Every other violation of the first two that we read is a connection or move that a host refused visibly while no leader answered, or a flow of such a coflow. The message is VB14's, but we did not check that each of those hosts had booted.
Every stall is a retry's, as in C160. No check was loosened, so the audit still fails. Its stories did not run.
