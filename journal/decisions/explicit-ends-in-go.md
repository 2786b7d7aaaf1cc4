# What ends a Go block's stream cleanly

2027-01-09

Status: superseded by [No end is held back, and none is guessed](no-end-is-held-or-guessed.md)

## The problem

A server could still take a part for the whole: after [a known failure](../bugs/clients/a-failed-go-block-ended-its-other-streams-cleanly.md), [a stall in TLS](../bugs/clients/a-timer-let-the-closing-message-of-tls-go.md),
or [a try that the job gave up](../bugs/clients/a-try-that-a-go-job-gave-up-ended-cleanly.md). The rule is now that a clean end needs the job's explicit act, and no known failure.
This supersedes what [an earlier entry](when-a-client-gives-its-word.md) says of Go.

## What returning nil says

A job that gives up a try makes the same calls as one that sends two whole parts. So no rule can serve both, and one must change.

| option | result |
| --- | --- |
| It vouches for every connection. | As before. Each try that is given up ends cleanly. |
| Only for those that are still open. | Not built. `defer conn.Close()` would break, and a try that is just dropped would not be caught. |
| Not for one after which another was opened. | Not built. A concurrent job would pass or fail by timing. |
| For none. | Not built. It breaks the manual's example, every fetch and every HTTP client. |
| For the only connection, any whose last write was answered, and a library's. | Built first. A try that was dropped after an acknowledgement ended cleanly, and TLS's tickets passed for an answer. |
| For the only connection, and a library's. | Not built. It fails every job that fetches from two hosts and closes. |
| **For those, and one that was answered and then closed or read to its end.** | Chosen. Any other upload is reset, and the block says what to call. One of our own tests had to change. |

`AcceptBroken` does not excuse that error, or an older job would lose its uploads in silence. A job can still mislead a server, if it returns nil after giving up its only upload,
or after closing one whose last piece was acknowledged. It must say `SetLinger(0)` then.

## Ends that leave before the job returns

A library never calls `CloseWrite`, and a long job would run out of connections. So any library's answered connection used to end at its `Close`, which was a guess about its protocol.
Now only HTTP's do, whose requests mark their own ends. In clear text the answer shows that. Under TLS the stack shows that net/http is closing a connection with which it has finished.
That rests on unexported names. If Go changes them, the end merely waits for the job, and `TestAConnectionThatNetHTTPClosesEndsBeforeItsJob` fails.

Holding all others [hung servers with few workers](../bugs/clients/held-ends-used-up-a-servers-workers.md), so one that is busy is still sent some.

## TLS's closing message

`tls.Conn.Close` and `CloseWrite` make the same calls with the same bytes. In TLS 1.3, two bytes of data look the same too.

| option | result |
| --- | --- |
| Let it go after 100 ms without a `Close`. | As before. A stall of 500 ms gave a clean end in TLS 1.2 and 1.3. |
| Let it go at the next read. | Not built. A goroutine that is already reading would hang, and one that starts during `Close` would let it go. |
| Have the block wrap TLS itself. | Not built. Every program and library that calls `tls.Client` would stay unsafe. |
| **Look for the calling method on the stack.** | Chosen. |

We had removed that once as inelegant. It is exact, and depends only on exported names. Tests of both methods would show a change in Go's library.
