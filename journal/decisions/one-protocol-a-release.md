# Release 0.3.0 talks only to itself, and opens what earlier ones stored

2027-01-08

Status: current

A coflow can now end as `unverified`, and the evidence for `complete` has changed. A node of 0.2.0 skips fields that it does not know, so it could draw a wrong ending from the new messages.

| option | outcome |
| --- | --- |
| Keep protocol 11. | Not built. Two builds that misread each other would bear one number. |
| Speak 11 and 12, as [rolling upgrades](upgrades.md) ask. | Not built. The old rule for completion would have had to stay beside the new one, and removing it was the purpose. |
| Speak only 12, and keep every reader of stored data. | Chosen, in `9d883d61`. All nodes are replaced together, which breaks the guide's promise of a rolling upgrade for this one step. |

## Showing that stored data opens

Pinned samples are encoded by the build that adds them, from made-up values, and one format at a time. They cannot show that an old log still leads to the same registry once the commands that it holds are applied differently.
The old backups that we had held one coflow each, and their test read only a summary.

So `test/members/testdata/stored/write.sh` has a released binary bring coflows of streams and tunnels into every state, and keeps its files and its own JSON listings. There are backups of `8d5730e`, `089a240` and `e726fda`,
and the killed coordinator's and agents' disks of `e726fda`. The tests demand every field of those listings back, and then finish the unfinished coflows. One of them can complete only from the agents' `acks`.

We first tried to keep the fixtures from expiring with limits of 50 years. The releases allow 24 hours. We then guessed that this did not matter, since a coordinator expires nothing until it has run for that long.
With the wall clock 500 days ahead, all three backups lost their ended coflows, which `restore` forgets on purpose. So the test restores on a fake clock that shows the day of the backups.

## On running processes

Emulated, with 3 coordinators and 4 agents in network namespaces, and jobs by streams, tunnels and in place. Each was run once.

| way from `e726fda` | result |
| --- | --- |
| Restart the coordinators together, and then the agents, with no job running. | It took about 2 s. All 209 coflows were listed alike, and an old ticket worked. Then 172 of 172 jobs completed, with every byte checked. |
| Restore its backup. | All 192 coflows were listed alike. Then 166 of 166 jobs completed. |
| Go back. | 0.2.0 refuses the directory untouched. It restores its own backup, and its agents start on the newer ones' directories. |

## Under running Spark applications

A running application cannot change its jar, and the jar of 0.2.0 cancels its stage when an agent refuses it.

| option | outcome |
| --- | --- |
| Let the agent's HTTP API accept protocol 11. | Not built. It would be kept only for old programs, and the old Python package lets a half-written socket pass for whole. |
| Wait for all applications, and then replace everything. | Safe, but no host could be upgraded before the last application had ended. |
| **Replace the coordinators first, and each agent once its host's applications have ended.** | Chosen. To an old agent the new coordinators are an outage, which its jobs already bear. |

`make test-upgrade` builds the binary and the jar of `e726fda`, and does that with real Spark 4.3 in network namespaces, once with tunnels and once in place. It passed in one run of each.
The sort that was under way and the application's next one gave the right result, with no failed task. The kernel then dropped every old map, `doctor --strict` passed, and a new application was scheduled.
The coflows that old applications leave open cannot be sealed, and expire after 10 minutes.
