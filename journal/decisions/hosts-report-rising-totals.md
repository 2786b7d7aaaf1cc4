# Hosts report rising totals

2027-01-10

Status: current

## The problem

Bytes that no coflow's count has went to the log as increments, in numbered batches. The leader's memory told repeats from news, and a day was exact unless somebody had noted a loss.
Testers broke each part within an hour: a late batch was added again (ZC1), a removal dropped the name or the note (ZC12, ZO20, ZO29), and nobody had noted a drained host's death (ZO3).

## Options

None but the last was built, so the others have no numbers.

| option | verdict |
| --- | --- |
| Drop the reports of replaced agents. | It mends ZC1's script, and leaves the rule in the leader's memory. |
| Keep batches, and the highest number of every agent. | The log's state grows with each restart, and a batch that a disk has in part competes with the whole one. |
| One set of totals for each host, for ever. | An old disk hides new bytes below the log's totals, and applications come and go without bound. |
| Number each host's accounts, and take any higher number. | A dead agent's late account can pass its successor's, which then tells its bytes again. |
| Let no count feed the ledger, and have hosts bill all bytes. | It would delete "count or bill?" altogether. But hosts do not know a coflow's application, and each would report a total for every coflow. It is still the best next step. |
| **Accounts of rising totals, in a chain for each host.** | Chosen. The log keeps one account for each host. |

## The rule

An agent adds to the totals of an account. Any copy of that is true, however old, and the registry charges only what a copy has beyond its highest totals.
It takes a further account only from a statement that has or names the host's last one. A late statement of a dead agent does neither.
An agent opens its next account at 16 totals, when it loses its lease, and when [a count takes saved bytes](a-bill-outlives-its-agent.md).

**The chain also proves "exact".** An account says whether its agent took over all of the one before, which only the kernel's copy of the book can show. The log keeps the day on which each host last told all.
A day is exact if every host has covered it and no chain broke across it. A break, a removal with no last statement, and a restore each turn the days since then into a gap.
Gaps are spans and not rows of the ledger, or the restore of a very old backup would push all real days out.

A batch of protocol 14 is an account that happens not to rise, so the agents' files keep their format. The leader's sums, its memory of batches, `noteRemovals`, and the paths for leaders with no batch numbers are gone.

## What the stories showed

`go test ./internal/sched/host/usage -run EveryStory -stories 1000000` plays books against a registry, with lost, repeated and late statements, kills, old disks, restores and removals.
Half of the stories destroy no record, and must be exact and unflagged. The others may be short only with a gap. CI plays 600.

- The first run failed in 4 of 600. The test had handed an agent an older lease after a newer one, which the fence forbids.
- A removal first took the dead host's last statement, and so moved its coverage up to that day. A test of days found that.

## Cost

- The log gets each host's totals, and no longer one sum. That is about 25 bytes for a host and for each application, every 2 s, of the hosts whose totals have risen. With 2,000 such hosts and five applications each it is about 150 KB/s, by arithmetic, where it was 25 KB/s.
- An idle host adds 15 bytes a second to its reports, and one statement a day to the log.
- The source is longer, by the proof of coverage, the offsets of streams and the names of removed tenants.

## What is left

An agent without `in_place` makes its day a lower bound at each restart, even a graceful one, since its disk cannot show that it is the latest.
