# A running agent undid a new join (D41)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** After a restore, a host joined again while its agent ran. The agent's next start failed, and every later one, since `agent.json` belonged to another host.

**Cause.** `join` removed the former host's state, and the running agent wrote it back.

**Fix.** `join` refuses to enrol a host anew while an agent answers at its socket.

**Cost.** The operator must stop that agent first, as the runbook now says.

**Test.** `TestAHostJoinsAnewOnlyOnceItsAgentHasStopped` in `test/members`.
