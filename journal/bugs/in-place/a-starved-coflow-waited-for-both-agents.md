# A starved coflow waited for both agents (T354, T345, U32, T411, G111)

2027-01-09

**Found by.** The outside audit and independent readers.

**How it showed.** Coflows stood still for a little over a second, mostly on shared cores or after a fault.

**Cause.** A probe needed a review and both agents, which left little slack.

**Fix, in part.** Connections in place get [the kernel's minimum](../../decisions/the-kernel-pays-a-minimum.md).

**Still open.** No fix was built for these. Their tests are expected to fail.

| | why the minimum does not help | test |
| --- | --- | --- |
| T345 | A restarted agent that no peer answers serves no stream for 0.7 s. A shorter wait widens G35. | `TestAStartingAgentSoonGivesUpOnItsOnlyPeer` |
| T354 | It was seen with streams, whose bytes pass through the agents. | None: it was seen once, and may be T343. Simulated agents that ran for a tenth of the time, while one kept being killed, stalled for 0.45 s. |
| U32 | Without signals, a dead agent's kernel cannot know that its receiver limits it, until 4 s have passed. | `TestAConnectionWithoutSignalsGoesOnWhenItsAgentDies` |
| T411 | TCP has backed off, and the ICMP error that undoes that would reach this program. | `TestASocketThatWantsErrorsDoesNotBackOffInACut` |
| G111 | A pause of the network adds to whatever gap a coflow has. | `TestProgressAcrossALongPauseOfTheNetwork` |

**Test of the fix.** `TestStarvedCoflowsMoveWhileBothAgentsStandStill`.
