# A hidden child ended a failed stream (K132)

2027-01-06

**Found by.** A tester of the clients.

**How it showed.** A Python job gave its socket to a child of another user, and closed its own descriptor. The child wrote half and failed, the block raised, and the server read a clean end. So it did when an `ExitStack` closed the socket after another of its callbacks had raised.

**Cause.** The search for a child's descriptors took those that it could not read for absent. An `ExitStack` keeps a callback's exception to itself while it runs the others, so the socket saw none.

**Fix.** A living descendant whose descriptors are hidden may hold the socket. A socket that is being ended also looks for the exception that an `ExitStack` is holding.

**Cost.** While a job has such a descendant, as under `sudo`, the sockets that it closes end only with its block. `shutdown(SHUT_WR)` still ends one at once. [S61's fix](a-hidden-child-held-up-a-sound-job.md) has narrowed that.

**Test.** `TestHowAPythonBlockEnds`: `a_child_whose_descriptors_are_hidden_ends_no_stream_of_a_failed_job` and `an_exit_stack_ends_no_stream_after_a_callback_has_failed`.
