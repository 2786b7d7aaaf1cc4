# A test took its own process's stall for a flow's

2027-01-10

Status: closed, by a cause that fits and was reproduced. The failing run's record cannot prove it.

**Found by** CI. In three subtests of `TestOneBadDiskStopsNoShuffle` at once, the long flow paused for about 1.95 s, where 1 s is allowed. The struck disk was a follower's in one of them.
In the two whose output we have, the pauses were 1.953 and 1.961 s, and no small shuffle between the same two agents took over 0.41 s. The agents logged nothing.

So the cause was common to three clusters, lasted equally long in them, and spared the flows beside the long one. The clusters share only the machine and the test's process, which has their writers and readers.

| guess | what we did | longest shuffle | long flow's pause | fits |
| --- | --- | --- | --- | --- |
| The real disk paused under an agent, whose payload waits for a sync. | Hung the disk of the sender, the receiver or both for 2 s. | 1.2 to 1.4 s | 0.10 to 0.19 s | No, it is the reverse. Payload waits 50 ms for a disk, and a success 1 s. |
| An agent waits 2 s for a member whose disk hangs. | Read the path of an open flow, and ran all 12 subtests. | | 0.06 to 0.47 s | No. An open flow waits for no member. |
| One thread of the test's process stood still, as on a virtual core that its host does not run. | Held one thread at random for 2 s with `ptrace`, 27 times, under four clusters. | under 0.7 s in two clusters, and 1.9 s in two | 1.75 to 1.79 s in all four | Yes, in one of the 27. One more stopped everything for 2 s. |

In the hold that fits, each writer had slept for 1.75 s where it asked for 5 ms. Go's timers can stand still behind one thread while sockets are still served. The flow had no byte to carry.
The small shuffles' loop sleeps outside the time that it measures, so it showed nothing where its timer was caught too.

**Fix.** The test was wrong: it counted time in which the flow was not backlogged. The promises also leave out a stall of over 100 ms that a probe sees which shares no code with the scheduler.
The writer now sends the time at which it should have woken through a plain pipe. From then until that is read is a stall, if it is over 100 ms, and that part of a pause does not count.
The limit, the workload and the faults are as before. In a run with no such stall the check is the same. Time in which an agent holds up a write is never left out, since the next time is taken after the write.
A pause of over 0.5 s is now logged with its start, and the part that was a stall.

| check of the new test | pause seen | left out |
| --- | --- | --- |
| the sender's or the receiver's agent stopped for 1.1 s | 1.10 s | nothing, so it fails as before |
| 40 holds of one thread, of which one took effect | 1.49 s | 1.49 s |

**What failed.** A first probe saw only the writer's oversleeping. It missed a hold that paused the flow for 2.0 s while timers ran, probably that of the thread which polls sockets. The pipe is there for that case.

**What is left.** A held thread of an agent, or the one that runs the flow's own reader, still fails the test. So it should, or the test could not see an agent that stalls.
