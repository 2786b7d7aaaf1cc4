# The last check from outside before 0.4.0

2027-01-10

A reader who wrote none of the product ran [the outside audit](../../test/audit/README.md), and gave it stories for what only passing scripts had checked.

## Counts on starved cores (XF5)

Seed 64102 had broken `service_rollback` 9 times while its applications waited for a core for 60% of the run. **No client had a wrong answer.**

The audit holds every answer to what the promise would demand had the leader been lost just before it. The promise itself speaks only of real failovers.
We judged the record again, with T one second before each of its 19 new terms began, which is later than the promise's T and so stricter. None of the 11,785 counts that were shown fell short.

| what the audit reported | what the record shows |
| --- | --- |
| Four counts were up to 3.3 s old. | They were of active coflows, said that they were lower bounds, and came from a sitting leader 3 to 6 s into its term. |
| Five final counts were lower bounds with no fault. | They were whole. Each coflow had met an election that nobody injected, or the start of rebooted agents, and the manual says that the flag then stays. |

## A seed in CI

A full run needs seven quiet cores, and a noisy machine fails it on stalls. So `make audit-short` judges only the checks that have no limit of time: wrong bytes, early ends and successes, early completions, the registry's history, counts that fall, exceed what was sent or are final and short, and crashes.
The others are printed. Every check still decides a full run: a kept record with 228 violations got the same verdicts before and after the change.

A short record lacks the material for some planted defects. So the short run demands only that one be caught as a wrong answer for each of its four promises.
It passed 23 times of 23, two at a time on four cores, or on three with all its processes stopped at random. Its applications waited for a core for 19% to 61% of each run.
