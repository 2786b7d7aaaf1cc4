# A boot's first agent could die before its kernel had a floor

2027-01-10

**Found by** `TestAConnectionThatNoLivingAgentKnowsGetsTheFloor`, once, on crowded cores at the lowest priority. It did not come again in 120 repeats.

**How it showed.** A download that opened after its agent's death moved 576 KB in two minutes, which is about 1 KB for each of TCP's probes. It was due a fifth of its port.

**Cause.** New programs begin to hold connections in `Prepare`, before the agent serves. But only a heartbeat gave the kernel its floor, and the first comes after the agent has caught up, and has made the clock's interfaces.
An agent that died in between left a floor of zero until the next one started. The test kills its agent just after the cluster is up, so a starved one had not got that far.

| guess | experiment | result |
| --- | --- | --- |
| The clock was not yet made. | No clock at all | The connection moves, by TCP's probes. |
| The same | A sleep before the clock is made | It passed, but proved nothing: the test's own call of `/v1/hello` slept there too. |
| The connection opened just as the heartbeat ran out. | 20 pairs of delays | All got the floor. |
| The floor was zero. | A floor of zero | A trickle. |
| The same | A sleep of 3 s before the first heartbeat | All three cases fail, at 4.7 KB/s for a download. The first failure had 4.8. |
| An agent that fails to start leaves the same state. | A process that loads the programs and exits | Wrong. The kernel knows no host yet, so connections run free, as before the agent (T352). |

**Fix.** `Prepare` makes the clock and writes the floor before it tells the kernel of the hosts. It extends no heartbeat, so the kernel pays that floor until the agent has caught up, as it does during any later restart.

That floor is of the capacity on the agent's disk. If that is an old one, it is too high for the 0.7 s of catching up. A moment earlier those connections would have run free.

**Test.** `TestABootsFirstAgentLeavesTheFloorIfItDiesWhileItCatchesUp`.
