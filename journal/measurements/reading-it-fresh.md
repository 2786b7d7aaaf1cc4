# Reading it fresh

2027-01-04, with additions on 2027-01-05

Someone who had written none of the code read it from [the architecture](../../docs/architecture.md) down, and checked six tests
that their authors had changed. The cores were read closely, the client's and the agent's ends of a stream once. Later a second
newcomer read [the rest](#the-second-reading), and followed the documents.

## Tests that had been changed

| change | finding |
| --- | --- |
| The simulator records a majority lost during an election as a lost leader | Right, but **it loosened the audit**, which compared a count only with the latest failover. Fewer agents are in contact before the second of two, so what the first leader owed could lapse. The audit now compares with every earlier failover, and a planted case passes unseen without that. |
| Simulated clients back off for up to 1 s, so that one seed would end | **Looser, and not what the real client does.** That wakes on news of a leader, so a new leader meets every retry before it has heard from any agent. The simulated ones now do the same. Seed 926 takes 23 s on a busy machine. |
| The audit expects less of a host that dies for good | Right: a listener has no stream to be told about, and the promise sets no deadline for an ending. But the planted case had moved a second clear of the limit. It is at the limit now, and two more show that each narrowed check still fails when it should. |
| A Spark application is ready once a barrier task has run on each executor | Right. Executors have one core, so the barrier needs them all, and no assertion changed. |
| The black-box audit excuses a final count when the receiving agent was out of hearing | Accepted. It checks a sentence of the API's guide, which now states the exception; its check of `service_rollback` is apart and did not change. It is wider than it need be, excusing a whole flow for any such fault in its life. |
| `explain`'s test of the allowance went from equal weights to 1:20 | Not put back, since equal weights have [no one right answer](../decisions/seeing-it.md). |

Seeds 1 to 260 and the four that had prompted the first two changes pass under the stricter audit.

## Three bugs with one cause

Our workloads have at most 1,500 flows in a coflow, and so nothing had tried a million. An exchange between 1,000 hosts has that
many, and a tenant can make them on one host. What is kept for each acknowledged flow then went wrong three ways, each
at other tenants' expense:

- A full report held all of a host's acknowledgements. Past 2²⁰ the leader refused to decode it, so after the next failover the
  host would have had no lease for as long as the coflow lived. They now go 32,768 to a report.
- Each checkpoint held the coflow's whole set of acknowledged flows. "Jobs number their flows densely" is true of a seal, but flows
  finish in any order, and half way through the set has a range for every fourth flow. A checkpoint now holds only the new ones.
- Adding a flow to that set moved half of it, in the planner and again in each member's registry. New ones are now merged in one pass.
  `go test -run - -bench Million ./internal/sched/plan` went from 232 s to 1.7 s, one run each on a machine with twice as much work as cores.

The simulator's report on `peak` with 20 hosts is the same to the byte before and after.

## The shape of the code

A byte's path does read in one direction, and imports point down. The architecture's table had `survey`, `metrics`, `web` and
`explain` in one row, though they lie in three layers, and `survey` is a core; it now matches the test. `deadcode -test` finds
nothing. Reading found a count in the gate that nothing read, two arguments that nothing used, and one function written
in three packages. No file but generated ones has 500 lines.

## What was left

- **An agent's word is taken for any coflow.** Root on one host can acknowledge flows that it never had, and so complete a coflow early,
  or name made-up coflows to a peer, which remembers each one for good. Root is [trusted](../../docs/security.md). Mending
  either means carrying tickets between agents and in reports.
- **A coflow's memory grows with its flows** until it ends, on its hosts and in the leader, and nothing limits their number.
  A limit would be a new refusal in the API.
- **`explain` can blame the sender wrongly** on a busy machine: 3 times in 60 with equal weights.
- The log, the clients' framing and the registry's encoding are hand-made, and so is the gate's heap, which copies ranks to stay in cache.
  They were not measured again against libraries.

## The second reading

This covered Raft's shell and log, trust, tunnels and the Spark plugin. Nothing in them was dead or written twice, apart from the hooks that put
an HTTP server behind a `door`, which a third user now made worth sharing. A lock in `replica` was called `floor`, a word that everywhere
else means an agent with no lease. Raft's shell, trust and the plugin gave no other finding. The tunnels gave three:

- **Their local API had no bound.** Every other port stands behind a door. Here an ordinary user opened 3,000 connections, sent half a body on
  each, and still had them all 25 s later, so any tenant could use up the agent's files. A request now has 10 s, and counts as a stranger's
  until it is a tunnel, which its tenant's bound covers.
- A misspelt `once` was skipped, and left a port open to more connections; a request with no port got a tunnel to nowhere. Both are refused.
- **A small connection waited 650 ms for each answer** beside two bulk ones of its own coflow (ports of 80 Mbps, 12 exchanges in each of two runs). Flows take turns of
  256 MB, so only the rescue of starving flows ever served it. Spark's requests are such flows. We came to it by asking why a test of 2 s
  took up to 3.5 s, and first blamed the busy machine. Serving the least served first would undo the reason for turns, so only a tunnel's
  first 64 KB go ahead. The median is now 1.9 ms, and the simulator's report is the same to the byte. A long conversation still meets the wait.

| changed test | finding |
| --- | --- |
| `TestIperf3` went from iperf3's rate to bytes over the test's own time | The old bound was wrong in reverse, where the client starts its clock with bytes waiting: it read 104 Mbps on a port of 85. But **the new one was looser**, since it kept the 5% and added iperf3's start and end, then as much as 1.5 s. Forwards the old bound is back. Both ways, the test's own clock now allows 5 ms and not 5%. Agents set 5.8% too fast fail it. |
| The drill's oversized request to the API | Stricter: it wants one status, where any failure had done. It never tried the Go client's framing, and now does. |
| Its false report and oversized frame wait for the coordinator to speak first | As strict, since the logged reason must match. But the frame went only to the leader, and now goes to every member. |
| Its greeting between agents grew | As strict, for the same reason. |
| `Explain` and `GetOverview` left the list of administrators' methods | Right, as tenants may call them, but **what replaced them was looser**: any failure of `explain` passed, and nobody read the overview. Both answers are now checked, and every method but three is also called with no token. |

## Following the documents

As an ordinary user on Debian, in a fresh clone with empty caches, on two cores. The demo took 67 s with its build. `make test` took 38 minutes on f1e0d58 and passed,
Spark included. On an earlier commit one test of the load generator had failed, in which host 0 never heard its own answer; it no longer sends itself datagrams.

- **The agent's systemd unit let no tunnel open**, and so no Spark job start. It forbade netlink sockets, through which the agent asks who has connected. The
  guide's test runs only the unit's command line. We then followed the whole guide, and the runbook, over real `ssh` on six virtual machines
  under systemd, and nothing else failed. The runbook had not said how to give `--trust-disk` to a daemon that systemd starts.
- **`--links` refused to start, and the Spark tests that need a network would have been skipped**, because `tc` is in `/usr/sbin`, which only root has on its `PATH`.
- **`compare` said that plain TCP had broken `exactly_once`**, and never stalled, in the very command that draws the README's chart. It had read "not audited" as zeros.
- The directory for profiles had to exist already, and `doctor` told an ordinary user that the cluster has no host "".

**A change takes effect within 0.3 s.** We timed eight changes of policy, slice, weight and capacity, five times each, from the start of the command until
the receivers of two running coflows had seen 100 ms at the new rates. That took 110 to 273 ms, those 100 included (emulated: 3 hosts at 20 Mbps, on two cores
of a shared machine).

## The third reading

This covered the planner's books and desks, the coordinator's calls, the registry, proposals and the agents' link. It found no wrong answer and
no lost data. It did find three ways for one tenant, within its limits, to take leases from the others. We shaped each from the code, and showed it in a test of the planner alone.

- **A lease had no bound.** After a full report it repeated the seal of every coflow on the host. With 256 seals of 4,096 ranges it came to 23 MB, and an agent
  hangs up at 16 MiB, reconnects and sends a full report. Reports had been cut to size in the first reading, and nobody had looked the other way. A lease now stops
  taking seals at 4,096 ranges. The shortest go first, since in order of arrival another tenant's tunnels would wait for the long ones before they could end.
- **Scattered flows were still quadratic, twice.** The first reading merged them into the saved set in one pass, but between checkpoints each was inserted
  into a sorted one. And once a coflow had finished as many flows as its seal names, some of them unnamed, each further one copied the whole set to see whether
  it covered the seal. The planner now sorts at the checkpoint, and counts down the flows that the seal awaits. `BenchmarkSpitefulFlows`, with 263,000 flows, went from 112 s to 0.08 s, and
  `BenchmarkAMillionFlows` from 1.7 s to 0.8 (one run each, on a shared machine).
- **Flows were bounded for a coflow and for a host, but not for the leader.** At about 100 bytes for a scattered flow, each host could make it keep 200 MB. A tenant's
  active coflows now share a bound, of about 130 million dense flows, and the largest fail beyond it. Refusing flows would be kinder, but only agents can, and none knows the sum.

A fourth was a matter of time only. When the head of a tenant's queue gave up waiting for a crowded host, those behind it stayed queued until some coflow ended.
The simulator's report on `peak` with 100 hosts is the same to the byte after all four.

Tests of leases, of the gap between reports and of vandals in shared memory had just been tightened. We broke the code in 15 ways. The tests caught 13, and 7 of those
had passed before. Both that slipped through named a coflow to a host that did not have it open: after a full report, and after a restart. They are caught now.

Left as they are: a checkpoint's size has no bound but the rate at which the planner reads, and a seal of 4,096 ranges costs every member 64 KB for as long as its coflow lives.
