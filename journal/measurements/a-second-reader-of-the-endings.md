# A second reader of the endings

2027-01-08

A reader who wrote none of the product tried to get a wrong answer from [the new rule for completion](../decisions/one-rule-for-completion.md), from [homes](../decisions/homes.md), and from connections in place.
It used clients and checks of its own, which share nothing with the audits. Random faults found no wrong answer. Reading the code and then staging a case found seven, which are mended, and showed three that stay.

## Method

All runs are real processes in network namespaces, on two shared cores. There are three coordinators and five hosts of 100 Mbps. One host carries nothing.

**Load.** Each other host runs a Python and a Go program, with eleven jobs at a time between them. They use streams with retries, both blocks with and without TLS, asyncio, shared names, `forward`, the agent's tunnels and pools, claims that move between coflows, and an unclaimed port.
Sizes are log-uniform from 1 byte to 2 MB. Each byte depends on its exchange and offset. About a third of the readers sleep before their last byte, and 6 to 10% abort in its place. An eighth of the blocks fail one byte short. Many jobs seal before their readers are done.

**Faults.** Every few seconds an agent is killed, stopped, paused, cut off from all or from the coordinators, or given an old or empty disk. Or its host reboots, which takes its programs, sockets, shared memory and kernel programs too.
Meanwhile one coordinator is killed, paused, cut off, or given an old or empty disk. From run 3 on that is mostly the leader. In an *outage* all three are killed or paused for 2 to 7 s.

**Checks.** Every program logs to one file, by one monotonic clock.

- No byte is wrong or arrives twice, and no stream ends short and clean.
- Each `complete`, `delivered`, successful block and successful `Close` comes after its readers have asked for their last bytes, and they got them.
- A coflow has one ending. It fails or is unverified only if a program of its own misbehaved, or a fault touched its hosts during its life or in the 2 s before. A seal that names no hosts may be unverified after any host's fault.
- No count exceeds what was written, or the final count. An exact one is at least what was read, which for a sound coflow leaves one value. Counts under TLS are not checked.

Five defects were planted in a record: a late read, an unread byte, a count one too high and one too low, and a causeless `unverified`. Each was reported.

**Not checked:** rates and `progress` but for one run below, shares, rollback of a running count, linearizability, admission, power loss, whether abandoned coflows end, Spark, IPv6 and security. The test machine refused Multipath sockets and has no `netem`, so Multipath and reordered packets were not tried.

## Every random run

| seed | code | faults | seconds | coflows | complete | exact counts | wrong answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `2f0dc14d` | none | 20 | 1,234 | 1,105 | 1,117 | none (a) |
| 2 | `2f0dc14d` | 19 | 70 | 2,890 | 2,520 | 1,525 | none (a) |
| 3 | `2f0dc14d` | 18, of the idle host and the coordinators | 60 | 3,457 | 3,124 | 1,601 | none |
| 4 | `2f0dc14d` | 27 | 90 | 3,618 | 3,093 | 1,985 | none |
| 5 | `2f0dc14d` | 20, of hosts only | 90 | 3,797 | 3,297 | 1,951 | none |
| 6 | a draft of signals in place | 20 | 70 | 3,011 | 2,584 | 1,961 | none |
| 7 | a draft of homes | 4 outages | 50 | 1,469 | 1,330 | 1,283 | none |
| 8 | a draft of homes | 18, with outages | 80 | 2,456 | 2,153 | 1,573 | none |
| 9 | a draft of `a8e0253a` | 29, with outages | 100 | 3,076 | 2,632 | 1,485 | none |
| 10 | a draft of signals in place | 21, and 2% of packets lost | 70 | 2,614 | 2,295 | 1,499 | none |
| 11 | `e62966e6` | 30 | 100 | 6,632 | 5,830 | 4,544 | none (b) |
| 12 | `d62e6171` | 22, with outages | 80 | 4,033 | 3,547 | 2,385 | none |
| 13 | `d4c77cdc`, with both redesigns | 24 | 80 | 5,758 | 5,116 | 3,523 | none (b) |

- (a) Eight TLS clients took a reset for a clean end. Python 3.11.7 does the same on plain TCP, unless it is given `suppress_ragged_eofs=False`. Later runs pass that, and the package's guide now says so.
- (b) Three provisional tickets never became coflows. Their hosts and jobs lost power as they were signed.

Ten coflows failed although every byte was read. In each, an agent had just ended or been cut off, and seven were pools that closed before the last read was confirmed. `unverified` would have been more exact.

## Staged cases

There were 58 Python programs, run under this release and under 0.2.0; 25 odd uses of connections in place, on a claimed and an unclaimed port; 23 of tunnels and pools; and 22 of shared names, homes, files, removals and restores.
The cases of connections in place, tunnels and pools found nothing. They included T190 and K133. D70 held too.
An exit that the seal does not name was killed or rebooted with bytes unread or an answer unsent. That never gave `complete`.

Nine pairings of curl, wget, OpenSSL, Python's HTTPS server and iperf3 ran through `forward` with no fault, three or five times each. Five always completed and four always failed, exactly as under 0.2.0. The four were iperf3, and curl (TLS 1.2 and 1.3) and OpenSSL against Python's server.

In one run on a draft of signals, 102 connections in place of 12 coflows went to one port of 100 Mbps for 70 s. The coordinator and agents were killed, agents were paused, and the receiver was cut off. The readers' fullest 100 ms had 102.0 Mbps, or 50.7 at the floor. No coflow waited over 0.40 s, or 0.97 s while an agent was down.

| wrong answer | cause | mended in |
| --- | --- | --- |
| `complete`, after an agent's kill had lost an upload | A block counted as its host's only caller, although a plain registration of its name had handed out the ticket. | `9d1a9d08` |
| `wait` exited 0 after a lost upload | One caller's `accept_broken` did not cover another host's losses, but did cover its doubts. | `9d1a9d08` |
| A clean end after 8 to 9 of 40 MB, and `complete` | A cancelled `sendfile` of asyncio wrote through the bare descriptor. 0.2.0 reset it. | `7c4b44e1` |
| A clean end after 0 of 1,000 bytes, and `complete` | The block did not see an `io.BufferedWriter` around an unbuffered `makefile`. 0.2.0 flushed it. It is now reset. | `7c4b44e1` |
| `complete`, after a restore | The restore had undone a second caller's registration, and the first vouched for its own host. | `a8e0253a` |
| `delivered` with no fault, while the server had read nothing | The home took a seal of flows at its word, where the leader adds the registered entrance. | `e62966e6` |
| `complete`, after the home's kill had lost an upload | An adopted ticket had no entrance. | `e62966e6` |

Five of the seven have one root. The rule is sound for the hosts and callers that it knows of, and each case made it forget one, or take one for another.
`7c4b44e1` also mends a sound program that was reset: it closed its socket after `select`, with a file for reading still open.

## What stays

- **K61.** A ticket from a plain registration opens a tunnel, and the leader hears of it from neither host. `seal --flows 0` then gives `complete`. With no fault it gave `failed`, three times of three.
- **D121.** The same misuse fails its coflow. Both agents restart, an older backup is restored, and the same seal gives `complete`. Without the restarts it fails again.
- **T210.** A Python job writes half an upload, catches an exception of its own, and leaves the socket open. The server sees a clean end. So it does if a file of the bare descriptor failed, and the job closes the socket afterwards.

The first two need a seal that leaves out `tunnels`, which the guides forbid. [The decision](../decisions/one-rule-for-completion.md) gives the cost of closing them. T300 was read in the code, and not staged.

### An attempt at K61

The staged case needed only the entrance to be cut off from the leader. Its exit had seen the server refuse, and told nobody.

| option | result |
| --- | --- |
| The exit reports a refused dial, as it does a broken connection. | Built in `8f472055`. Its test hung before, and now sees the coflow fail. |
| A seal of flows also asks every host that is reporting. | Not built. It would close only the race with a new connection, since the other cases have silent hosts. Every coflow of streams would wait for a heartbeat of every host. |
| A seal of flows doubts every silent host. | Not built. A dead bystander would leave coflows of streams unverified. |
| An agent opens no connection until the leader knows of its port. | Not built. A plain ticket would open nothing during an outage. |

The rest cannot be closed under today's promises. To the leader, a cut-off entrance looks like a dead bystander, so it must complete the coflow. To the entrance, the cut looks like an outage, so it must take the connection.
Only a ticket that says whether it may open connections would tell them apart, and every job that shares a plain ticket with `forward` would have to ask for that.
