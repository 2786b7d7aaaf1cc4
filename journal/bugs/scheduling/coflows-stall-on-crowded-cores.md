# Coflows stall on crowded cores (V2)

2027-01-09

**Found by.** An independent tester.

**How it shows.** Six hosts of 200 Mbps, their jobs and three coordinators share three cores, with no fault. Coflows stand still for seconds, even within one host, and claims are refused because a living agent "does not answer".

**A wrong guess.** The cause had been put down to the window that shrinks by a late agent's own queue. A build whose windows never shrink did no better. These are single runs of 20 s (emulated):

| | coflows that stood still for over 1 s | longest stall, s | jobs that failed |
| --- | --- | --- | --- |
| `2c4c4f1d` | 448 of 1,204 | 12.8 | 71 of 1,439 |
| with windows that never shrink | 483 of 1,185 | 12.8 | 85 of 1,430 |
| with `--real-time` agents | 32 of 1,090 | 2.7 | 159 of 1,349 |

So the agents mostly lack processor time. With priority they take it from the coordinators and the jobs: 553 of 832 nameless coflows then started late, against 1 of 910.

**Living agents called unreachable.** A claim waited 3 s for the far agent, and a tunnel 10 s, whatever else came from it. Those times now count from its last message, up to 45 s in all.
The cost is that a connection which a living agent never answers fails after 45 s. `TestOnlyASilentAgentIsGivenUpOn` shows the rule.

**A convoy on the agent's lock.** In a dump of the busiest agent's goroutines, about 45 had just handed the lock on and were waiting for a thread, among them 11 of the 12 readers of links.
Go's mutex passes strictly in turn once its waiters are old, so a link got one frame for each round of all waiters. We built a mutex whose turn lasts a millisecond, however often its holder unlocks. It is `internal/sys/turnlock`.
Both builds ran at once on the same cores, of which the host stole 25 to 40% (emulated, 15 s each):

| load | longest stall, s: as it is | with turns | coflows that stood still: as it is | with turns |
| --- | --- | --- | --- | --- |
| full | 33.8; 21.4 | 27.1; 22.5 | 428 of 836; 550 of 866 | 497 of 821; 541 of 856 |
| a quarter | 13.5; 3.9 | 8.0; 5.7 | 185 of 284; 124 of 294 | 163 of 274; 152 of 287 |

That was no gain, and we took it out again. The queue had only moved from the links to the lock: the agent got 12 to 18% of a core, and hundreds of jobs each needed some milliseconds of it.

**An agent's share of the cores.** That verdict was too hasty, since so much theft hides everything. With 1 to 12% stolen we ran each build by itself, on three cores that had some other load too:

| | longest stall, s | coflows that stood still for over 1 s |
| --- | --- | --- |
| neither change | 7.0; 23.1; 11.4; 8.1; 6.4 | 536 of 1,272; 593 of 1,062; 584 of 1,147; 543 of 1,265; 398 of 1,308 |
| turns | 4.9 | 540 of 1,323 |
| agents and coordinators at nice -10 | 0.9; 1.4 | 0 (in 15 s); 45 of 1,407 |
| both | 1.1; 1.1; 4.4 | 1 of 1,149; 3 of 1,486; 183 of 1,158 |
| both, and short time slices for agents | 3.0 | 160 of 1,338 |
| **turns, and only agents at nice -10** | 0.7 | 0 |
| that, and short time slices | 3.6 | 164 of 1,331 |

The last five rows differ by less than their noise. We kept the turns, and an agent now takes the nice value of its systemd unit by itself, if it may and nobody has chosen another.
That costs jobs the cores which the agent uses, at most its few threads. An agent with no such privilege gains only the turns.

**Still open.** Agents that get too little processor time even so. Two more parts are mended: [a share beside probes](../in-place/a-crowds-probes-shut-out-a-share.md), and [a crowd's round](../in-place/a-late-agent-lengthened-a-crowds-round.md).
Not tried: queueing new coflows that name a starved host. Most name none until they connect.

**Tests.** `TestAnAgentGoesAheadOfJobsWithNoFlag` and `TestShortStepsDoNotEachWaitForAWholeCrowd`.

**U33** has `TestABurstOfCoflowsOnAHostThatLacksProcessorTime`, which is expected to fail. 1,700 coflows arrive at once at a simulated host whose processor carries a fifth of its port, and some stand still for 1.9 s. With enough processor time it is 0.4 s.

**V2** has no test of its own. On real cores it cannot fail reliably. In the simulator we took all six agents' processors away for 45 ms of each 50, and the longest stall was 0.45 s: a simulated agent catches up in no time.
