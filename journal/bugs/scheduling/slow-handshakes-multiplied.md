# Slow handshakes multiplied (A89, in part)

2027-01-06

**Found by.** The outside audit, with 100 and 300 agents on seven cores.

**How it showed.** After all links between agents were reset, the cores stayed full and coflows stood still, for seconds or for good.

**Cause.** A link with waiting flows began a further handshake every 400 ms, in case a cut had ended the first. On crowded cores every handshake took longer than that, so the work multiplied until none ended within its 10 s.

**Fix.** All links of an agent share one schedule of hedges. The gap between hedges doubles from 400 ms to 10 s while links go on asking.
A dialer now sends a keep-alive after each silent second of a handshake, so the kernel finds one that a cut has ended, at no cost to the peer's processor.

On three cores of a busy machine, each agent had flows to 60 others, and all links were cut for a second. This is how long the last flow then waited:

| | 100 agents | 130 agents |
| --- | --- | --- |
| before | 99% still waited after 35 s | |
| each link doubles its own gap | 98% still waited after 25 s | |
| one hedge in 400 ms for each agent | 25 s | 27% still waited after 60 s |
| **that gap doubles (the fix)** | 16, 21 and 25 s | 79% still waited after 60 s |
| no hedges | 9 and 16 s | |
| no hedges, and a turn lasts until its handshake ends | 10 s | 27 s |

**What remains.** The handshakes alone take those cores many seconds, which breaks `progress`. Once they need over about 10 s, they time out and the work is done again. So A89 stays [open](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues).
The table's last row helps with that, but was not taken: 32 paused peers would then hold all of an agent's [turns](a-thousand-handshakes-kept-each-other-from-ending.md) for 10 s, on any machine.

**Cost.** If a cut ends several of an agent's handshakes, all but one may begin again up to 1 s after it has healed, as an open link does, and not within 0.4 s. Behind a proxy that takes connections and then stays silent, they wait for a hedge or for their 10 s.

**Test.** In `internal/agent`: `TestSlowHandshakesDoNotMultiply`, `TestHedgesGrowRareUntilNoLinkAsksForOne` and `TestAHandshakeThatWaitsInSilenceNoticesThatItsConnectionIsDead`. `TestCoflowsMoveWhileCrowdedAgentsOpenAllTheirLinks` is expected to fail.

**Later.** Handshakes were not the main cost. [A later decision](../../decisions/reopening-all-links.md) narrows A89.
