# An ExitStack or an older child hid a job's failure (U1)

2027-01-09

**Found by.** A reader of the tests that had changed since 0.2.0.

**How it showed.** A failed job's upload ended cleanly if an `ExitStack` closed the socket after another callback had raised, or if its descriptor had been sent to a running child.

**Cause.** The stack keeps that exception out of `sys.exc_info`. Only children younger than the socket counted as its possible users.

**Fix.** A close asks the stacks that are unwinding for their exception. The package notes which descriptors pass through `socket.sendmsg`, and such a socket's end waits for its block's success. A C extension that sends one itself is not seen, and must be given `s.dup()`.

**Test.** `TestHowAPythonBlockEnds` and `TestHowAPythonBlockEndsInPlace`: `a_close_on_an_exit_stack_sees_another_callbacks_failure` and `an_older_child_that_is_sent_the_descriptor_ends_no_stream_of_a_failed_job`.
