# An end needs the job's word, or no reader

2027-01-09

Status: superseded by [No end is held back, and none is guessed](no-end-is-held-or-guessed.md)

## The problem

The blocks took the server's bytes for signs that the job had sent everything: an answer, a status of HTTP, an end of stream, silence for 250 ms. Each such rule mended a needless failure or a hang, and lost data.

| the sign | what it lost |
| --- | --- |
| any answer | [U2](../bugs/clients/a-try-that-was-closed-after-an-answer-ended-cleanly.md), [GB2](../bugs/clients/tls-tickets-pass-for-an-answer.md) |
| an answer and the server's end | [T210](../bugs/clients/a-greeting-ended-a-socket-that-was-given-up.md), [QB4](../bugs/clients/a-connect-sends-a-held-end.md) |
| a status of HTTP | [VD1](../bugs/clients/an-answer-in-http-excused-an-exception.md) |
| a server that ignores the next connection | [VD3](../bugs/clients/a-retry-ended-the-failed-try-cleanly.md) |

No such rule can be right. A job that fails after a piece was acknowledged makes the same calls, and sees the same bytes, as one that has finished.

## The rule

**A server sees a clean end only on the job's word. Without that word it gets a reset, unless it has closed, and so sees nothing.**

The word is `CloseWrite`, `shutdown` or Python's plain close. A block's success is the word only where it can have no other meaning: for a writer that asyncio has closed, a Go job's only connection, and those for which the job chose `DialContext`.
This supersedes the exceptions in the entries on [Go](explicit-ends-in-go.md) and [Python](a-python-block-does-not-guess.md).

TCP does not tell a close from a half-close, so the block asks the far agent, which looks at the server's socket. A wrong or missing answer of the other kinds can only cause a reset.

## How to ask

| option | result |
| --- | --- |
| Reset, and have the agents excuse a reset that nobody saw. | Not built. A like excuse had just [lost data](../bugs/in-place/a-block-outlived-its-servers-socket.md). |
| An event for each server's close. | Not built. Tunnels and connections in place would each need a message, and every connection would pay. |
| **An empty flow that the far agent refuses with its answer.** | Chosen. It serves both kinds, touches no verdict, and an older agent's refusal just means "unknown". |

## When the server waits for an end that is held

A server with few workers then ignores the job's next connection, and both wait for ever.

| option | result |
| --- | --- |
| Wait. | The hangs QD3 and QD5. |
| Send the end. | Built before. It lost data (VD3), and still hung (VD2). |
| Reset it, and let the block succeed. | Not built. A server that needs the end would drop an upload that the job takes for stored. |
| **Reset it, and fail the block with the remedy.** | Chosen. |

That happens once the far kernel shows that the server has read all of the held connection, and has for 5 s neither accepted nor read the other's request.
We first expected that to cover every case. But Go's TLS reads ahead, so a queued request can look like one that is being worked on. Any silence of five minutes therefore counts too.

## What it costs

- A Go job with several connections must call `CloseWrite` on each whose server waits for the end, also after an answer. It learns so 7 s after it returns. If its servers close by themselves within that time it needs nothing, as in 0.3.0.
- A library's calls in turn to a server with few workers fail after about 6 s, until the job calls `CloseWrite`. Over TLS they worked in 0.3.0, which also had VD3.
- So does a job with a held end whose server merely stands still for 5 s just as it connects, or whose other connection to that server is silent for five minutes.
- HTTP libraries other than net/http now hold their ends, up to 4,096.
- A Python block has a thread.

## What stays

A Go job that gives up its only connection and returns nil has vouched for it. It makes just the calls of the manual's first example, so the only other choice is to fail that too. A second reader judged that a price, and no proof, so U2 stays open. `TestAGoJobsOnlyUploadDoesNotEndCleanlyIfItWasGivenUp` is expected to fail.
The same holds for a library's failed try in a job that succeeds, which is why `DialContext` asks for a protocol that marks the ends of its requests.

The Go block still looks at what the job itself writes, and at its callers: to keep TLS's closing message back, to know net/http's close between requests, and to let 16 KB of TLS's or HTTP/2's own messages go unread.
