# No switch for a right answer

2027-01-08

Status: current, but K61 and D121 are superseded by [Committed before it starts](committed-before-it-starts.md)

## The problem

[K61, D121 and T210](what-only-the-job-knows.md) were closed only by two switches that were off, so the default still gave a false `complete` and a short, clean end.
That entry shows that no rule closes them and keeps every program of 0.2.0 unchanged. So we looked for the smallest thing to give up. Both switches are gone.

## K61: a seal of streams hid a connection

Three things cannot all hold: a plain ticket opens connections unheard, a dead bystander delays no coflow of streams, and no seal hides a connection. The last two are promises.

| option | what a job of 0.2.0 with a plain ticket sees |
| --- | --- |
| Turn `require_entrances` on. | Every connection is refused. |
| The entrance tells the leader, with no commit. Not built. | Nothing, but the next leader has not heard it. |
| **The entrance has the leader commit its host, once for each coflow.** | One commit when a host first uses the ticket. In an outage that is refused as `no_coordinator`, and `forward` waits. |

A ticket whose registration names an entrance needs no commit, and works in an outage. The blocks, `forward`, `/v1/register` and so all connectors have such tickets. The benchmarks and the audit now name one too.
The entry is an ordinary repeat of the registration, so the log has no new command.

We first let such a host count as a named entrance. A seal of streams then waited for its open connections, where 0.2.0 resets them and fails. So that seal now keeps its meaning, and also asks those hosts.
A list of entrances remains the job's word. If it uses that ticket on another host, its seal must name that one.
Otherwise the coflow can complete without that host's connections, if the host is cut off. The leader then knows just what it would if the host were a bystander. Only a commit before each host's first connection could tell them apart, and every executor of every Spark stage would wait for that, also through an outage.

## D121: a restore forgets that commit

An agent saves the last 1,024 coflows to which it has added itself, within a second. Its successor reports a doubt of each, and a revived coflow waits up to 3 s for the hosts' first reports. D121's case now ends `unverified`.

**What is left cannot be closed.** Restore a backup that predates the entry, while that host is silent or has lost its disk. The leader then has exactly what it would have in a run where the job used only streams and the host was a bystander.
That run must be `complete`, since a coflow of streams is never unverified. `require_entrances` had the same gap, for an entrance that a second registration of the name had added after the backup.

## T210: a socket that was given up ended cleanly

This section is superseded by [A Python block does not guess](a-python-block-does-not-guess.md).

A Python socket that is left open is now reset, and its block raises. So is one whose file or asyncio writer is left open, or is closed only by a finalizer: `explicit_ends` had missed those. Two kinds of program are spared:

- `c.connect(...).sendall(part)`, the example of 0.2.0. The program never had the socket, so it had no second part to write. The socket's count of references during the call shows that, and the package measures what a call itself adds when it is imported. A kept bound method counts as the socket from Python 3.11 on.
- One whose server has answered the last write and hung up. A server that half-closes and then goes on reading could still be misled.

If the server has answered and stays, the socket is reset, and `accept_broken` covers that, since it says that the job has its answers.
`explicit_ends` as the default had failed 17 of 66 cases of `TestHowAPythonBlockEnds`. This rule failed 8, each of which keeps a socket or a file and never closes it.
Watching for caught exceptions was not built, since a failure can be a return value. In Go, returning nil is the job's word for all its connections, as before.

## T220: a reader sees the end of a flow that has failed

Its test demanded a wrong answer. The reader has every byte and has confirmed them, its agent dies, and the next one says that the flow has failed. Either the first died before it acknowledged the flow, or it did so and the second has an old disk.
The reader cannot tell which. In the second case the coflow completes, so an error would make a task drop the output of a complete coflow, which was [S60](../bugs/streams/a-reader-failed-a-flow-that-was-acknowledged.md).
`io.EOF` is true in both, and a writer may see an error for a flow that arrived. The test now demands `io.EOF`, and the error from `Confirm`.
