# How a client tells a clean end from a broken one, and when it gives its word

2027-01-08

Status: superseded by [No end is held back, and none is guessed](no-end-is-held-or-guessed.md)

## The problem

A client decides two things. It shows each server either a clean end or a reset. It also tells the coordinators whether its receivers have
everything, which [completes a coflow](one-rule-for-completion.md) that would otherwise be unverified.

`close` settles neither, since a job that fails closes its sockets too. At e726fda the clients guessed what a close meant, and most entries in
`bugs/clients` are wrong guesses. Go searched its call stack for `tls.Conn.Close`. Python scanned the heap for objects that wrapped its sockets,
changed their classes, and read `contextlib`'s local variables. A failed upload could still end cleanly ([T210](../bugs/clients/a-socket-that-was-left-behind-passed-for-whole.md)).
Spark sealed every stage alike, so a failed stage's coflow was complete.

## The end of a stream

| option | result |
| --- | --- |
| Only an explicit shutdown is clean. | Not built. It is by far the least code, but the documented examples have no shutdown. |
| Every socket ends cleanly when its block succeeds. | Not built. A job that catches a failure and retries leaves a short, clean stream behind. That is T210 as a rule. |
| Reset each socket whose end was not seen. | Tried for T210. It reset whole uploads in 6 of 15 cases, and in silence under `accept_broken`. |
| **End what was watched, and reset aloud what was not.** | Chosen. |

Every socket is set to reset on close, which also covers the death of its process. The block keeps a descriptor of its own. It sends the end when
the program says so, or when the block succeeds and has seen every write succeed.

**Python** sees writes through its own socket and that socket's files. It follows TLS through `SSLContext.sslsocket_class`, the library's hook.
A descriptor that goes anywhere else is *handed out*. Unless the program then ends the socket, the block resets it and raises an error that says what to call.
`accept_broken` does not excuse that error, which is what the earlier attempt lacked.

asyncio has no hook. The block finds the transport in the loop's private table, and wraps five methods of it and its protocol, and the writers' finalizer.
This is the most fragile part that is left. A loop without that table counts as having been handed the descriptor. [A Python block does not guess](a-python-block-does-not-guess.md) supersedes how it treats what is left open or unread.

[A later entry](explicit-ends-in-go.md) supersedes the rest of this section for Go.

**Go** must hold back TLS's closing message, since a deferred `Close` sends it after a failure too. `Conn` now knows it as a record of an alert's shape
that directly follows `SetWriteDeadline`. In TLS 1.3 two bytes of data look the same, so a held record leaves with the next write, or after 100 ms without a `Close`.
Taking data for the alert thus costs only time. A process that stalls for 100 ms within `tls.Conn.Close` lets the alert through, though its server still gets the reset.

An `io.Copy` is now one write. `Conn` used to guess whether a copy's source had more, from a buffer's size and the order of answers. A proxy now calls `CloseWrite`.

We expected most of 1,190 lines to go, and none did. The Python package went from 1,093 lines to 1,133, and the Go client from 2,152 to 2,235, with the new
words and the checks of tokens. Duplicates, children, TLS and asyncio were all documented, and each still needs its case.

## The word

| client | seals with `received` when | and speaks for |
| --- | --- | --- |
| a block | the agent has reported each connection finished, or the job has confirmed its answers | its own entrance |
| `forward` | its port is closed, each connection has finished, and it has missed no event | its own entrance |
| Spark's driver | the stage attempt has succeeded | the whole job |

Spark cancels a failed attempt's coflow, but only once it is unused, since the attempt's other tasks run on. A stage with no running task for some seconds
must give up its place, so that coflow is sealed without a word. It ends by the agents' evidence, whatever its stage does later.

Our first version left 22 of 25 confirmed HTTPS exchanges without keep-alive unverified. The exit had seen the same break, and its report counted for its own host,
for which nobody had spoken. Letting the entrances' word cover all other hosts would also have covered an entrance that the seal had forgotten.
So an exit's report now names the entrance, and counts for that.

## Ordinary programs

These are real processes on `shufflefair dev`, with two hosts on loopback and no fault. The clients were curl, urllib, asyncio, Go's `net/http` and iperf3, through `forward` and the
blocks. The servers were `http.server`, `net/http`, asyncio and iperf3. Each pairing carried 100 bytes ten times, and 30 MB twice. iperf3's small size was 1 MB.

| pairings | always complete with no word from the job |
| --- | --- |
| without TLS, but for iperf3 | 16 of 16 |
| TLS, in a Python block | 3 of 3 |
| TLS, in a Go block | 2 of 7 |
| TLS, through `forward` | 2 of 7 |
| iperf3 | 0 of 1 |

The others do leave bytes unread: TLS's closing message, or the tail that iperf3's server drops. We chose not to let the agent excuse a short last record, because in TLS 1.3
it may be data. With the job's word, all 34 pairings completed in each of 23 runs. `forward` has no flag for that word, since one that is given before the program has run says nothing.
A script gives it afterwards, with `seal --received`.
