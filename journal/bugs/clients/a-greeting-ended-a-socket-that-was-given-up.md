# A socket that was given up still ended cleanly (T210)

2027-01-09

**Found by.** A reader of the journal, which had recorded both exceptions.

**How it showed.** A job wrote half, caught its failure and left the socket open. It ended cleanly if the server had answered and half-closed, or before Python 3.11 if the job had kept only a bound method.

**Cause.** The block guessed from TCP's timestamps that an exchange was over, and from a count of references that the program had kept no socket.

**Fix.** Both guesses are deleted. A socket that is left open is reset, and the error shows the `with` to write. One case with asyncio is still open: see [the decision](../../decisions/a-python-block-does-not-guess.md).

**Cost.** `c.connect(...).sendall(part)` no longer works.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_greeting_ends_no_socket_that_was_given_up` and `a_bare_sendall_is_reset_with_advice`. `TestAWriterThatWasGivenUpAfterAGreetingIsReset` is expected to fail.

**The rest, mended later.** A writer that is left open after an answer is spared only if [the far agent has seen its server close](../../decisions/an-end-needs-a-word-or-no-reader.md). `TestAWriterThatWasGivenUpAfterAGreetingIsReset` now passes, and the case `only_a_server_that_has_closed_excuses_a_writer_that_is_left_open` covers both ways to connect.
