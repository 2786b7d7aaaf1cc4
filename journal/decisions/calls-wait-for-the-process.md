# A caller's next calls wait until the process has caught up

2027-01-09

Status: current

## The problem

[A tenant's valid calls still deposed a leader](../bugs/security/valid-calls-deposed-a-leader-on-a-slow-machine.md) on a machine with stolen time.
Go has no priorities, so each step of a heartbeat waits behind all that is ready to run. Traces of a leader with one thread showed 100 to 580 such goroutines throughout the flood, and no idle moment.

## Options

The figures are the longest silence, in ms, that a member saw from another in each run of three seconds. 250 can cost the term.
The three members and the flood shared three cores, of which 50 to 60% was stolen in the runs where that was measured. There are few runs, and the machine's load varied.

| option, each on top of the last | Go client's framing | HTTP/2 |
| --- | --- | --- |
| A turn yields after each millisecond, as before. | 358, 401, 282 | 201, 201, 223 |
| A connection's first frame takes a turn too, and a used turn sleeps until few goroutines are ready. | 155, 210, 133 | 259, 226, 211 |
| Calls go on in turns after their confirmation. A slice has at most 32 frames. A turn sleeps for as long again. Chosen. | 148, 150 | 101, 134 |

The last three changes were not measured singly. The machine itself stalled a sleeping probe for 20 to 80 ms.

We had guessed that the second option would do. It did nothing for HTTP/2, because a leader that waits for a slow follower looks idle. It read on, and then released over a hundred calls at once.

Not built: a fixed rate for each tenant, which would be too low for one machine and too high for another, and which several tenants would add up. A longer election time-out would slow every failover.

The leader still needs a share of a core. Beside the simulator and four clusters under the race detector, all on the same three cores, it once lost its term as the flood began.

## Cost

A caller that keeps a thread busy loses a millisecond in five. While more than four goroutines for each thread are ready, each caller may get as few as 32 frames for each thread in 50 ms. Throughput was not measured.
