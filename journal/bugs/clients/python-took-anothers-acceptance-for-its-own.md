# Python took another connection's acceptance for its own

2027-01-09

**Found by.** The developer, on looking for Dask's E1 in the blocks.

**How it showed.** In a staged case, another connection of the same user took a tunnel's port. The job's socket reached the next holder of that number, and `connect` returned it.

**Cause.** The block did not look at whom the agent had accepted.

**Fix.** `connect` fails unless the event names its own socket.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_socket_that_the_agent_has_not_accepted_is_not_given_out`.
