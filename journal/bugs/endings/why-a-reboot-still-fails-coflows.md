# Why a reboot still fails coflows (A18)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

A18 is in the [README](../../measurements/changes-and-issues-of-release-0.2.0.md#limits). Coflows that are younger than the reboot [are spared](a-failover-forgot-how-old-a-coflow-was.md), and so are those whose seal the host [had answered](a-quick-reboot-undid-an-answer.md).
Planned reboots have [a design](a-last-word-before-a-reboot.md).

**The argument.** A host must open tunnels while it reaches no coordinator. Take two histories in which it falls silent, and later comes back from a reboot with its disk as it was when it fell silent.

1. It lost its power at once.
2. It was cut off. A program there had the ticket, opened a tunnel, wrote and left. Then the host lost its power, and its disk was put back.

Every file and every message is the same in both, and the second has lost bytes. So the coflow must fail in the first too, unless something shows that no program there can have used the ticket. Only the job knows that, and says it by naming hosts in its seal.

**What was tried.**

| idea | why it fails |
| --- | --- |
| A note on disk before a host's, or a tenant's, first tunnel, pool or claim | In the second history the note is made, and goes with the disk. |
| The same note in the log | The first tunnel could not open while the coordinators are down. |
| The note in the log while the host has a lease, and none after that | It rules a host out only if that is back before its last lease has ended, which is 2 s. |
| The note at the exit, before the first byte | A tunnel within one host has no other exit. A pool's program writes as soon as it has sent a `move`, and so before any agent could know. Every host's record would have to be whole. |
| The hosts that a registration states | They are a hint, and a ticket works on any host. Making them bind would refuse jobs that run today. |
| The job's own clients | A ticket is a string that any program may have been given, and the one that wrote has gone. |
| A graceful stop | Another agent may have run after it, unheard, and the disk may be from before that one. |

**A server's host.** Only a client's agent judges a connection in place, and it is done once both programs have closed, or the client has released its claim, and all is read. That took 2 to 17 ms in 80 trials of eight ways to end.
Until then the client may still write, so a reboot of the server's host fails the coflow however long ago the server closed. With a client that stayed open for 300 ms more, the claim lasted 303 to 315 ms.
That may be what the outside audit's run 610 showed, where a server had closed 135 ms before its host's reboot. Its record has not been kept.
