# A proxy's last copy passed for a failed write (T180)

2027-01-06

**Found by.** An independent reader of R40's fix, by reading. A test confirmed it.

**How it showed.** A Go job is a proxy: it copies both ways, and closes both sides when the server has answered and hung up. Everything had been sent and answered, and the job returned nil. The server got a reset, and the coflow failed.

**Cause.** The upload's copy rests in its source, and ends with an error when the job closes that. Any error of a copy counted as a write that was cut short.
Until [R40](a-copy-ended-cleanly-after-an-early-answer.md) a short cut hid that, if the job closed the connection some time before the source. In the other order it had always failed.

**Fix.** Each write of a copy now needs its own answer, where the whole copy used to count as one write. A copy is not cut short if all of this holds:

- Its source's error says that this process has closed it. A source that breaks or times out still resets the connection.
- The job had read from the server since the copy's last write began. An answer that overtakes the write of a full buffer does not count, since that source has more.
- The server has ended its stream.

The connection then ends cleanly when the job returns nil, and is reset if it fails.

**What is left.** Nothing tells a source that has sent everything from one that pauses just as the server's last answer comes. If the job closes such a source and returns nil, the server sees a clean end after all that the job has read from it. That is the job's word, as it would be with `Read` and `Write`.

**Cost.** As since R40, such a connection stays open until the job ends, and counts towards the 4,096 that may wait for that. A proxy with more must call `CloseWrite`.
So must a job whose copy ends after the server's last answer, if it wants the server to see the end before the job's.

**Test.** `TestHowGosCoflowEndsAProxysConnection` in `internal/agent/tunnel`. Five of its eight cases must end in a reset.
