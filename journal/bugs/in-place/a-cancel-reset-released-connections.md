# A cancel reset released connections (ZK4, ZR6)

2027-01-10

**Found by.** A tester of the kernel path, and a tester who checked a record of clients' requests.

**How it showed.** Five connections were released, or moved to another tenant's coflow, while the server's agent was paused or down. Their old coflow was cancelled.
They worked on, and all five were reset when that agent came back.

**Cause.** Both hosts reset a claim that seemed current when they heard of the cancel. But the client's agent answers a release or a move alone, so the server's can never know that a claim is still current.

**Fix.** Only the judge decides. The server's host keeps holding the connection, and asks the judge with a flow that is always refused. The refusal says whether to reset.
The question also tells a judge that is cut off from the leader. The judge now resets both sockets, so a dead server's agent does not leave its program waiting.

| option | verdict |
| --- | --- |
| The server's host lets the connection go, and leaves the reset to the judge. | Not built. With a dead judge, a cancelled download would run at line rate. |
| It waits a second for a reset, and then lets go. | Not built. With no flow it cannot tell a paused judge from one that has released. |
| It reads the owner from the judge's kernel's signals. | Not built. Some paths drop signals. |
| **It asks.** | **Chosen.** The ended coflow's ticket opens no flow, so the question goes under the ticket of no tenant. |

**The same mistake elsewhere.** The server's host also reset a released connection whose ticket was revoked. And the judge reset a promised claim's connection after its release, if the server refused it for the cancel. Both now follow the rule.

**Cost.** While the client's agent is down, a cancelled coflow's connections are not reset, but run at the floor. A block's are reset as before, since it never releases one. A cancel costs one more round trip between the agents for each connection.
A label whose claim was cancelled before the server's agent heard of it holds that connection at the floor, until its next claim or for 70 s.

**Tests.** `TestACancelResetsOnlyTheConnectionsThatItsCoflowStillClaims`, `TestACancelWaitsForAnAbsentJudge`.
