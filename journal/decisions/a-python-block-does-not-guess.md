# A Python block does not guess

2027-01-09

Status: current, except that [no end waits for the block](no-end-is-held-or-guessed.md)

## The problem

An independent tester made a block write into another flow (Q1), hang a loop (Q2), drop part of a download (Q6) and end half an upload cleanly (Q7), all in plain use.
The first three came from the block acting on what was the program's: it closed descriptors, and read from them. The last, like T210 and U1, came from guessing what the program meant.

## The rules

1. The block closes only its own descriptor. It resets by disconnecting the socket.
2. It reads only what nobody else can, and never calls that read.
3. A clean end needs the program's close or shutdown, and no known failure. An end that waits for the block needs that of every connection.

## Options for the third rule

| option | result |
| --- | --- |
| Only `shutdown` ends a stream at once, and every close waits for the block. | Not built. It needs no look at the stack or at children. But the first example of the manual would hang, with no error, against a server that takes one connection at a time. |
| Reset whatever is left open. | Right in every case. It fails the commonest asyncio client, which reads its answer to the end and never closes, and which Q2's finder demands. |
| Spare any socket whose job has read an answer up to the server's end. | Built first. A server that greets, half-closes and reads on is still misled, so we narrowed it. |
| **Spare only an asyncio transport that has done so.** | Chosen. Of the earlier cases, five had to change their programs. |

Gone are the count of references, TCP's timestamps, the second's wait for a hang-up, the count of calls of `fileno`, and the two private hooks by which files showed their finalizers.
The block instead keeps the files that outlive their socket, so that no finalizer runs. A wrapper that is closed after its socket looks just like its own finalizer, so both are reset.

Two things stay. A writer's finalizer is still replaced, since it calls `close` as the program would. An end still waits up to a second for another thread's write, but that wait can only turn it into a reset.

## What is left of T210

An asyncio job writes half, reads a greeting up to the server's half-close, hides its failure and leaves the writer open. The block's success then ends the stream.
The client's kernel holds exactly what it would after a whole exchange with a server that has closed. Only data would tell them apart, and that would be a byte that the job never sent.
The far agent can see whether the server has closed its socket. Passing that on needs a new message for tunnels and one in place, which we have not built.

## Wrong guesses

- We expected a disconnect to end a connection in place. If both ends had been sent, the agent went on waiting for the program to read an answer that the disconnect had dropped, and the sealed coflow stayed active.
  Calling `listen` on the socket, to show the kernel's programs another use, failed with `EINVAL`. The agent now stops that wait when the connection's request goes.
- A plain close of a TLS socket would be simpler than dropping its tickets. But it resets the connection, and so loses the end of an upload.

The cases pass on Python 3.9.23, 3.11.7 and 3.15.1, in place and through tunnels.
