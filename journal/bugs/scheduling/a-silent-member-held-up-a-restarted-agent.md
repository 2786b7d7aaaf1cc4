# A silent member held up a restarted agent

2027-01-08

**Found by.** The outside audit of `6a4e5b4f`, seed 943, without spinners (emulated).

**How it showed.** Two coflows of streams from h2 to h0 stood still for 1.02 and 1.08 s with no excuse. The second:

| at, in s | |
| --- | --- |
| 115.39 | The leader is cut from agents, but not from members. |
| 117.13 | The coflow gets its last byte. Its turns come about every 0.4 s. |
| 117.50 to 118.14 | h2's agent is dead. That excuses the time until 119.14. |
| 118.36 | The new agent has started, and [catches up](../../decisions/catching-up.md). |
| 118.95 | It follows a new leader. Its first stream delivers a byte at 119.02. |
| 119.1 to 119.4 | All hosts' reads slow down, as the work that had waited begins. |
| 119.84 | The coflow has its turn, after about 70 other flows between those hosts. |

**Cause.** Without a lease, an agent waited for *every* member to answer or refuse, for up to 0.7 s. The cut leader did neither.
So 0.6 s of the excused second passed idle, and the work of resuming fell after it. The wait is that of release 0.2.0.
The simulator takes one member's answer for all, and so could not show it.

**Fix.** Once a majority has answered, members that have not connected get another 100 ms. The peers are waited for as before, and so is a connected member.
The price: if neither that majority nor 16 peers know of a lowered capacity, a member that does and is 0.1 to 0.7 s late is now heard only after the first grants (G35).

**A silent peer (T345)** still cost the whole 0.7 s, and so did silent members without a majority. Now the first peer's answer starts 150 ms, after which the agent waits only for those that have finished TLS.
A fixed shorter time-out would also run out on an agent that merely lacks a core, and has heard nobody. The price is as above. An agent that none of its 16 peers answers still waits 0.7 s.

**Tests.** `TestAnAgentStopsWaitingForASilentMemberOnlyOnceAMajorityHasAnswered` in `net/control`, and `TestAStartingAgentGivesUpOnASilentPeerOnceAnotherHasAnswered` in `agent`.
