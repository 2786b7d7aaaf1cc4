# Python's connect hung after its agent's restart (Q3)

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** In place, a job had closed an asyncio writer, and its agent restarted. `connect(timeout=5)` then took ten minutes.

**Cause.** The lost events passed for the end of the connection. The block then read the socket to its end before it looked at them, but the server was waiting for an end that had never been sent.

**Fix.** The block waits for the agent's word, and for nothing else. A lost agent resets the connection at once.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_connect_waits_for_no_connection_whose_agent_has_gone`.
