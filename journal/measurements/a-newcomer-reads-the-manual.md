# A newcomer reads the manual

2027-01-08

A model that had not seen the project read the manual at `a8b12b5c`, and compared it with the code.

## Finding the two main decisions

Who gets the next byte, and when a coflow is complete, each took three files: the README, the architecture, and `policy/rank.go` or `verdict/verdict.go`.
Finding their callers took a search. The architecture now links those too, under "The code", and the README links that section.

## What was checked

These pages were read in full: `README.md` but for its figures, `CHANGELOG.md`, `CONTRIBUTING.md`, `python/README.md`, `deploy/README.md`, and every page in `docs/` but `performance.md`.
**Only the examples of the API and of operations were run, by their tests, and not every sentence was traced through the code.** The depth differed:

| kind of sentence | compared with |
| --- | --- |
| a name, flag, metric, key, message or bug's ID | a search of the source, and the commands' help |
| a threshold, time-out or limit | a list of all the product's constants |
| the order, endings, homes, the blocks, entrances, Dask's scheduler, Flink's master, Spark's settings, real-time priority | the code |
| the allowance, probes, racks, inferred coflows, pods, expiry of hosts, a member's restart, JWTs, final counts | only the code's comments and constants |
| upgrade steps | release 0.2.0's pages on the API, tunnels, Spark, Python, connections in place and operations, and what has left its reference |

Nothing checked the measured figures, the audits' verdicts, what was once run by hand, the runbook's procedures, most of the page on security, or the pause of 4 s of a relayed connection.

## What was false

There were 26 false or outdated statements, which are corrected.

| page | count | what was wrong |
| --- | --- | --- |
| promises | 5 | P15, P120, P140 and P146 left out K61, which still applies if a job names only some of its entrances. Two other readers reproduced that. P112 left out T342. |
| changelog | 3 | It also left out K61. It said that a ticket with no entrance waits through an outage, where it is refused. It said that only small limits make Spark's stages wait. |
| operations | 4 | `report` now understates gains by 1.6 times, not 2.6. Port 7407 was missing. Homes do admit coflows without a leader. A block's connections do not outlive its agent. |
| connectors | 2 | Flink's names have a suffix. New shuffles start during an outage only while the quota lasts. |
| API, the agent's API | 2 | A ticket opens connections without a leader only if it names an entrance. |
| deploy | 2 | It said that connectors work in pods, which nothing has run, and that CI does not lint the chart. |
| architecture | 1 | The leader no longer gives a ticket before its commit. |
| in place | 1 | It said that every connection survives both agents. |
| tunnels | 1 | An agent also dials other hosts' probe ports. |
| runbook | 1 | It said that nothing registers without a majority. |
| known issues, contributing | 2 | C90 no longer has a test that is expected to fail, so not every open bug has one. |
| README | 1 | Pacing in the kernel must be turned on. |
| Python | 1 | `delivered_bytes` can be a lower bound. |

The upgrade gained four steps: TCP option 253, the new systemd unit, `delivered_is_lower_bound`, and `host drain --wait`. The reference lacked the flags of `bench control`, and now has them.

## What was cut

The pages in `docs/` and the changelog had 26,084 words, and lost about 2,600. Most of those **moved and were not deleted**:
to three new pages in `docs/reference`, to its bounds and its agent's API, and to [the scheduler's details](../decisions/the-scheduler-in-detail.md).
The alerts' advice moved too, so the two tests that read it now read `docs/reference/monitoring.md`. Their checks are the same.
