# A failed job ended its streams cleanly (K1)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A Python or Go block failed half way through an upload, or was killed. Its server read a part and then a clean end, and could take the part for the whole.

**Cause.** The block reset only the sockets that were still open when it heard of the failure. The socket's own `with`, a `defer conn.Close()` or the kernel had closed them before that.

**Fix.** Every socket is set to be reset on close before it connects, so the death of the process resets it too. A clean end needs a sign that the job has sent everything.

In Python that sign is a `close`, a `shutdown` or the end of a `with` while no new exception is being raised or handled. The block keeps a second descriptor, so a socket that TLS has taken over
or that asyncio closes, where no exception can be seen, keeps its end back until the block succeeds.

In Go nothing shows why `Close` was called. So only `CloseWrite`, or the job's returning nil, gives a clean end. We rejected a short grace after `Close`: a job that sends its parts side by side
reports one part's failure only when the others are done, minutes later. A closed connection is let go earlier if the server has answered the last write and hung up, or if it came
from `DialContext` and its last write has been answered in HTTP/1. Otherwise HTTP clients would pile connections up.

**Cost.** `Scope.Connect` returns a `*client.Conn`, which embeds the `*net.TCPConn` that it used to return. A Go job that closes a connection and then waits for the server to see the end must call `CloseWrite` first,
or it waits until its coflow is abandoned. At most 4,096 closed connections may wait for a job's end; then `Connect` fails and says why. A Python socket takes one more descriptor.
A Python program that ends a whole stream inside an `except` clause gets a reset and an error. [More cases](more-ways-to-a-short-clean-end.md) were mended later.

**Tests.** `TestHowAPythonBlockEnds`, `TestGosCoflowResetsWhatAFailedJobHasClosed`, `TestHowGosCoflowFails`, `TestGosCoflowResetsWhenItsProcessIsKilled` and `TestGosCoflowLetsGoOfConnectionsThatHaveTheirAnswers` in `internal/agent/tunnel`.
