# A dropped wrapper ended a failed stream (T203)

2027-01-06

**Found by.** A tester of [K92's fix](a-dropped-file-ended-a-failed-stream.md).

**How it showed.** A failed Python job still ended its stream cleanly, if it dropped a wrapper around an unbuffered or a two-way file of a closed socket.

**Cause.** Only files with a raw file inside were watched for their wrapper's finalizer.

**Fix.** All are.

**What is left.** A try that fails where its socket cannot see that, in a job that goes on and succeeds, still ends cleanly with the block. That is T210.

**Cost.** None.

**Test.** `TestHowAPythonBlockEnds`: `a_file_that_is_dropped_ends_no_stream_of_a_failed_job`.
