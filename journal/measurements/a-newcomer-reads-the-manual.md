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

## A second newcomer

Another model, also new to the project, read the whole manual at `2e290c90`, and then the changes that followed.

**The two decisions** took five files together, and about a minute: the README, the architecture, `policy/rank.go`, `host/doc.go` and `verdict/verdict.go`. Two pointers misled, and are mended.
In place it is the kernel's `has_turn` that hands out most bytes, and not `Gate.First`. And `Decide` is only told whether all flows have arrived, which `allAcked` works out.

**The README's commands** ran once, at `fc38b095`, in a fresh clone, as a new ordinary user with empty caches, on two cores of a busy virtual machine. All are real, and all passed.

| in this order | seconds |
| --- | --- |
| `demo`, with downloading and compiling | 103 |
| `make build` | 71 |
| the first transfer, whose copy was identical | 0.5 |
| `make test`, whose aim is 480 | 432 |

`demo` had compiled the product for `make test`. Such a user skips the tests in place.

**`make test` would have failed on any machine with another name.** The generated reference gave this machine's name as the default of `join --name`, and a test compares that page with the help. Reading found that; no run here could.

| page | what was false or misleading |
| --- | --- |
| security | `encrypt_payload` does not cover connections in place. The nftables rule caps those too. The chart opens the metrics beyond loopback. A join token can replace a named host. Administrators' rules go first. A standing ticket is ended by revoking its token. Port 7407 was missing. |
| runbook, files | Only some members refuse a log that has lost its end. A large state is not saved every 16 MiB. |
| operations, `explain`'s help | Tunnels need up to five cores of a host, and not two. `explain` can watch for 2.5 s. |
| bounds | Standing grants take up to 12% of a port beside unscheduled traffic, and not 2.5%. |
| promises | P17, P47, P51, P53, P56, P69, P71, P90, P102, P103, P140 and P157 left out known issues. P119 called all `sh` blocks tested, where tests run those of two pages. |
| known issues, contributing | D121 could be lifted at a price. Not every such limit keeps its mark. |
| changelog | We found no runs for "a fifth less processor time" in the leader. The nearest call the difference noise. |
| deploy | A node that has lost its disk is also admitted once its name has expired. |
| in place | It did not say that no recorded run had Linux 6.6. |

The runbook was compared with the code of the guard, moves, recovery and lives, and security with that of JWTs, joining, revocation and `deploy/`. Other pages were compared with a list of all constants, the help, the code's comments, and the code of ranks, verdicts and homes.
**Not traced:** the measured figures, the audits' verdicts, what was once run by hand, the rules for Python's sockets, Spark's and Flink's behaviour under faults, "no log holds a secret", and some rows of the bounds. No procedure of the runbook was run by hand.

`wc -w` gave 23,594 words for `docs/*.md` and the changelog, and about 23,000 afterwards. Nothing moved to an uncounted file. Three examples that stood twice are gone, one of them the call by curl that the test of operations ran; the API's test still runs one.

## A third newcomer

A third model, also new to the project, read the whole manual at `7cce176f`, and then its changes up to `9ec0b3f9`.

**Each of the two decisions** was two links from the README: to the architecture, and then to `rankDefault` or `Decide`. No pointer needed mending.

**The README's commands** ran once, at `98b8db8f`, as above. The machine was far busier, with a load of 70 to 90 on 32 cores just afterwards. All passed, but `make test` missed its aim of 480 s.

| in this order | seconds |
| --- | --- |
| `demo`, with downloading and compiling | 104 |
| `make test` | 557 |
| `make build` | 64 |
| the first transfer, whose copy was identical | 0.6 |

This reader read all of the Python package, the Spark plugin and both connectors, and the daemons' changes from `70aa5d5f` to `7cce176f`. The bounds were compared with the constants, and not with the code that enforces them. 35 statements were false, or claimed too much.

| page | count | what was wrong |
| --- | --- | --- |
| Python | 5 | `confirm_received` excuses a socket that was left open. Any `dup` holds the end back. A `shutdown` after a short `send` is clean. `id` does not always wait, and `until="delivered"` sometimes does. |
| Spark | 3 | Claimed connections ignore `whenUnavailable`, and the limit of tunnels obeys it. Two stages at once open two connections. |
| connectors | 3 | A tunnel to a dead agent fails in 10 s, and not 10 minutes. An outage is not awaited as Spark does. A cancellation fails only a job that has bytes left. |
| promises | 8 | P17, P47, P49, P69, P72, P106, P121 and P160 disagreed with the known issues or the guides. |
| known issues | 6 | T340 is mended. T91's number was for a wire with room to spare. C132 and C150 are wider, T343's cause is a guess, and G35 and T346 are choices. |
| the others | 10 | These include `make test`'s time, leases that always outlast a failover, and tables that the bounds lacked. |

**Not traced:** the measured figures, the audits' verdicts, what was once run by hand, "no log holds a secret", and the runbook's procedures.
To keep to 23,000 words, about 350 moved to the reference and the lab's page, which that count leaves out.
