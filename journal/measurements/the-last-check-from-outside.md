# The last check from outside before 0.4.0

2027-01-10

A reader who wrote none of the product ran [the outside audit](../../test/audit/README.md), and gave it stories for what only passing scripts had checked.
In 22 full runs it found no wrong byte, no early ending, no wrong history and no wrong count that passed for exact. **Eleven of them failed**, and one was void. [The list of promises](../../docs/promises.md) has the verdicts.

## The release's code

These ran after the last full run of CI, three at a time, each on seven cores. The machine was still busy. All have connections in place, unless they say otherwise.

| commit | seed | setting | waited for a core | faults | coflows | verdict |
| --- | ---: | --- | ---: | ---: | ---: | --- |
| `b83ecc32` | 1 | | 27% | 79 | 13,253 | **failed**: 1 coflow never ended and its count stayed short (A73, N30), and 1 old count |
| `2674d8e3` | 1 | not in place | 26% | 91 | 15,715 | passed |
| `b83ecc32` | 64403 | | 21% | 100 | 15,041 | passed |
| `2674d8e3` | 64405 | | 28% | 108 | 15,099 | passed |
| `2674d8e3` | 64406 | | 29% | 102 | 15,808 | passed |
| `2674d8e3` | 64408 | | 23% | 113 | 16,476 | passed |
| `2674d8e3` | 64409 | | 28% | 100 | 15,017 | passed |
| `2674d8e3` | 64412 | | 29% | 93 | 15,507 | **failed**: 2 old counts |
| `2674d8e3` | 64501 | busy cores | 36% | 73 | 8,872 | **failed**: 1 burst |
| `2674d8e3` | 64502 | busy cores | 48% | 69 | 8,389 | **failed**: 2 bursts, and 4 counts stayed flagged |
| `2674d8e3` | 64504 | busy cores | 37% | 89 | 11,397 | passed |
| `8ee346ca` | 64415 | | 26% | 98 | 14,888 | **failed**: 5 refused opens, and 65 stalls of up to 1.2 s |

All 46 stories passed with `AUDIT_IN_PLACE=1`, and all 35 without. The six of those 35 that are told alone had `2674d8e3`, and shared their cores with another. The rest had `b83ecc32`.
So `make audit` passed, and failed in place. Ten passing seeds in place and five on busy cores were the goal, which is **missed**.

Another reader's random stories of claims found wrong bills in the same hours, which this audit never met. It neither claims in a pool nor claims one connection twice. Their last mends came after `2674d8e3`. On `8ee346ca`, which has one of those, `bills` and three stories in place passed again.

## Counts on starved cores (XF5)

Seed 64102 had broken `service_rollback` 9 times while its applications waited for a core for 60% of the run. **No client had a wrong answer.**

The audit holds every answer to what the promise would demand had the leader been lost just before it. The promise itself speaks only of real failovers.
We judged the record again, with T one second before each of its 19 new terms began, which is later than the promise's T and so stricter. None of the 11,785 counts that were shown fell short.

| what the audit reported | what the record shows |
| --- | --- |
| Four counts were up to 3.3 s old. | They were of active coflows, said that they were lower bounds, and came from a sitting leader 3 to 6 s into its term. |
| Five final counts were lower bounds with no fault. | They were whole. Each coflow had met an election that nobody injected, or the start of rebooted agents, and the manual says that the flag then stays. |

## Earlier runs

Each had seven cores of a virtual machine whose other 25 were busy, at load averages of 50 to 240. The audit trusts a stall only if applications wait for a core for under 2% of the run.
We kept the full load all the same, since a lighter one would have been chosen to pass. All but the last have connections in place.

| commit | seed | setting | waited | faults | coflows | verdict |
| --- | ---: | --- | ---: | ---: | ---: | --- |
| `e609bcdd` | 64102 | | 20% | 99 | 16,593 | passed |
| `e609bcdd` | 64102 | two cores | 73% | 28 | 1,062 | **failed**: 25 stalls of up to 3.2 s, and members that were never all well |
| `e609bcdd` | 64201 | | 43% | 84 | 12,946 | **failed**: 2 refused opens |
| `47f8127f` | 64202 | | 45% | 89 | 11,396 | **failed**: 9 refused opens, 48 old counts, 171 stalls of up to 1.9 s |
| `59f00b40` | 64204 | | 28% | 99 | 14,946 | passed |
| `246bb349` | 64301 | busy cores | 49% | 48 | 7,180 | no violation, but void for `floor` |
| `242e8e57` | 64207 | wrong clocks | 33% | 142 | 14,756 | **failed**: 2 stalls of 1.03 s |
| `242e8e57` | 64208 | old disks | 32% | 93 | 14,943 | **failed**: 3 old counts |
| `242e8e57` | 64209 | encrypted | 40% | 87 | 14,172 | passed |
| `c061fb6d` | 1 | not in place | 20% | 89 | 15,151 | **failed**: 3 coflows never ended (A73), and 6 whole counts stayed flagged |

Of 46 stories on `204ebf9b`, `in-place-half-closed` and `in-place-restart` **failed**. Told again beside one other story, both passed, which does not undo that.

## What failed

| kind | what the record shows |
| --- | --- |
| Refused opens | The audit excuses 1 s from an agent's launch. These agents took longer to listen: 1.4 s in the case that we timed. No byte had been written, and each caller got an error. |
| Old counts | All said that they were lower bounds. Judged by real failovers, as above, only one fell short, by 16,000 bytes, apart from those of A73. Those were read 0.7 s before the next leader was elected, so the promise's own T allows it. |
| Stalls | In those that the reports list, the reader itself waited for a core for a fifth or more of the time. We did not trace the agents. |
| Bursts | Streams' readers took 1.55 to 2.34 times their port in 100 ms, beyond what their own stalls of 7 to 91 ms excuse. At most 0.43 of it was both written and read in those windows, so bytes had waited somewhere. Whether a gate granted too much is **not traced**, and the record cannot show it. It looks like V2. |
| Coflows that never ended | In two runs of seed 1, four streams from a host to itself succeeded 20 to 80 ms before its agent was killed and wiped, together with the leader. No record of them survived. That is the limit A73, which the audit does not excuse, so `make audit` can fail on a sound product. |
| Counts that stayed flagged | An election that nobody injected came within a second of the ends that we read. |
| The two stories | Both ran while ten clusters started on seven cores. In one, restarted agents took up to 20 s to start, and the story went on without them. In the other, a running agent left a claim unanswered until it failed. That is **not traced**. One guess is a lock of the kernel, which some 80 agents shared. |

## Stories for operators

Ten new stories check caps, minimums, urgency, `apply`, `usage`, records, external servers, the off switch, backups and everyday commands. All passed, in ports of 200 Mbps:

| promise | what the applications saw |
| --- | --- |
| A cap of 15% | Its busiest second had 1.016 of it, through failovers, an outage and the death of either agent. |
| A minimum of 30% | It got 61.2 s of its rate in 60 s, beside floods of small coflows and four failovers. |
| Urgency | The urgent coflow got 94% of the port. Another tenant got 0.465 of it beside urgent coflows, and 0.466 beside normal ones. |
| `usage` and records | Streams, tunnels, claims, unclaimed and external connections were billed to the byte after each of five kinds of fault, with 1.9 GB in all. All 728 coflows had one exact record. |
| The off switch | It freed connections in the reading from 1 to 3 s, also with dead agents. So did a release and `in-place remove`. |
| External servers | Downloads and uploads got 99% of a port, 20% with no agent or no leader, and 10% under that cap. A small shuffle beside one was slowed 1.3 times. |
| `restore` and `recover` | Each gave a healthy cluster with its policy, bills and coflows, repeated no ID, and broke no flow. |

A wrong guess: the first check of urgency asked that a rival of equal weight get 0.40 of the port over 20 s, and failed with just under that. But a tenant may be a second of the port ahead or behind, which allows 0.40 with no urgency at all.
The check now compares two ports that differ only in urgency.

## A seed in CI

A full run needs seven quiet cores, and a noisy machine fails it on stalls. So `make audit-short` judges only the checks that have no limit of time: wrong bytes, early ends and successes, early completions, the registry's history, counts that fall, exceed what was sent or are final and short, and crashes.
The others are printed. Every check still decides a full run: a kept record with 228 violations got the same verdicts before and after the change.

A short record lacks the material for some planted defects. So the short run demands only that one be caught as a wrong answer for each of its four promises.
It passed 28 times of 28, two at a time on four cores, or on three with all its processes stopped at random. Its applications waited for a core for up to 61% of a run.

A later run, on `8ee346ca`, **failed** `no_crash`: a paused application died of SIGHUP. The shell that had started the run in the background ended in that second, and Linux hangs up an orphaned process group that has a stopped member. So start a run that outlives its shell with `setsid`. Started so, it passed.
