# What only the job knows

2027-01-08

Status: superseded by [No switch for a right answer](no-switch-for-a-right-answer.md)

[One rule for completion](one-rule-for-completion.md) left four answers that a job can take wrongly: K61, D121, T210 and C113. [A second reader](../measurements/a-second-reader-of-the-endings.md) staged them on real processes.
They have one root. In each, a faulty run looks to us exactly like a sound run that release 0.2.0 promises to let succeed. Only the job can tell the two apart.
So no rule closes them and keeps every documented program working. We built the closing rule for the first three, behind two switches that are off.

## K61 and D121: a seal of streams hides a connection

Take two runs of a plain registration, with hosts A and B that the leader does not hear.

1. A and B are dead, and took no part. The job's streams have arrived, and it seals them.
2. A and B are cut off, and carry a connection under that ticket. The job seals the same streams.

The leader sees the same messages in both, and must complete the first: a dead bystander fails nothing, and a coflow of streams is never unverified.
A and B cannot tell the second from an outage, in which they must take the connection (P13). D121 is the same pair, with a restore and two restarts in place of the cut.

| option | closes them? | what it breaks |
| --- | --- | --- |
| A seal of streams needs the word of every host that takes connections. | yes | The first run. Each small shuffle would also wait for a heartbeat of every host, which is 200 ms. |
| The same, but only of hosts that the log has licensed for this tenant's plain tickets. | yes | The first run, for a tenant that uses both transports. A host's first connection needs a commit. |
| The ticket lists the hosts that were silent when it was signed, and those refuse it. | no | A host can fall silent later. |
| An entrance tells the leader before it takes a plain ticket, with no commit. | no | The next leader has not heard it. No connection opens in an outage. |
| The same with a commit. | yes | A commit on the connection's path, and none opens in an outage. |
| An empty seal asks all hosts. | no | It would pass every staged case, since all of them use `--flows 0`, and mend none that has a stream. |
| **The ticket says whether its coflow has an entrance, and an agent refuses it a connection otherwise.** | yes | Jobs that share a plain ticket must name their entrances. |

Only the last was built; the others were judged on paper. It costs one byte in a ticket, and no message. Every seal of a coflow with an entrance already asks that host, so it waits, fails or is unverified, also after a restore.
As with a seal's hosts, the list of entrances is the job's word: a ticket that it uses on other hosts needs a seal that names those.

`require_entrances` turns it on. The blocks, `forward`, Spark and `/v1/register` name their entrances already. It is off because it refuses the first connection of every job that follows 0.2.0's recipe "Share a ticket",
and those jobs are sound. The default harms only a job that seals without `tunnels`, against its guide, and then only if no leader hears of the connection in time.

## T210: a socket that was given up ends cleanly

A job that writes half an upload, catches a failure and leaves the socket open makes the same calls as one whose whole upload was that short. The guide of 0.2.0 lets the second leave its socket to the block.

| option | result |
| --- | --- |
| Watch for caught exceptions. | Not built. Before Python 3.12 that needs `sys.settrace`, which debuggers use. A failure can be a return value, and a sound job can end on `EOFError`. |
| Reset only a socket whose last write has had no answer. | Not built. It still breaks `connect(...).sendall(part)`, and misses a protocol that answers each chunk. |
| **Reset every socket that is left open, and raise.** | Built, as `Client(explicit_ends=True)`. |

We tried the last as the default, on real processes. 17 of the 66 cases of `TestHowAPythonBlockEnds` then failed. Some only got another error, but others are sound programs, such as a bare `sendall` and a retry whose last socket stays open.
So it is off. Even with it, a job that closes a half-written socket in good order has said that it is whole, as on plain TCP.

## C113: delivered during a retry

A retry may begin on any host, at any time, with nothing but the ticket. To the home, a reader that it cannot hear looks like no reader. So it would have to hear from every host before it said `delivered`, and a dead bystander would stop it.
The leader is in the same place for `complete`.

Holding the retry back until the home has heard of it changes nothing for the job, which gets the same answer while its second reader waits. Having the sender tell the home too fails when the home alone is cut off.
We staged that with the links between agents cut: the home said `delivered` while the reader waited.

No switch was added, since the promise holds: a receiver has taken the last byte of every flow. A job that needs the later attempt waits for that attempt's own `io.EOF`, or sends it in a new coflow.

## Tests

Each of the four has a test that is marked as expected to fail. With the switches, `TestWhereEntrancesAreRequiredNoSealLeavesAConnectionOut`, `TestACoflowWithAnEntranceIsUnverifiedAfterARestoreAndRestarts`
and the case `with_explicit_ends_a_socket_that_is_left_open_is_reset` pass.
