# Python's connect tried again after a reset (T255)

2027-01-06

**Found by.** A tester of K150's fix.

**How it showed.** A server wrote an item to each connection, and reset it. In 6 of 3,461 calls of `connect` it got two connections, and the job saw only the second. With `accept_broken` the coflow then completed.

**Cause.** If the reset came before `connect` had returned, the client took it for a missing agent, and repeated the call. It did the same if it lost the agent after it had connected.

**Fix.** Both now raise `ConnectionResetError`. Only a connection that was never made is tried again.

**Cost.** An agent's death in that moment now reaches the job, as it does at any later one.

**Test.** `test_a_connection_that_was_made_is_not_made_again` in `python/tests/test_block_endings.py`.
