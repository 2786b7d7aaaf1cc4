# Connections that cannot be held, and traffic that misses the programs

2027-01-08

Status: current

All figures are emulated, in network namespaces with ports of 100 Mbps on Linux 7.3.

## The problems

**A wrong byte.** On a port in `unclaimed_ports`, a Multipath client wrote `0123` and its server read `00123`, in 18 to 39 of 40 connections. Multipath probes a closed window with a byte that only its option marks as no data.
The agent then opened the window with an ACK that had no such option, both ends fell back to plain TCP, and the byte was delivered.

**Silence.** A connection whose packets took a second interface, or met another tool's tcx program first, ran at 4 to 9 Gbps. Nothing was counted, and its coflow then failed for "bytes unsent". A host that
changed its address was not intercepted for up to ten minutes.

Both have one cause. The programs knew a connection only by the packets that they saw, and took every TCP segment for one that may be altered.

## The rule

**Ask the socket.** It tells whether a connection may be held, by which interface it leaves, and how much it has sent, whether or not any packet passes the programs. A connection has an `Obstacle` or it has none.
While it has one, no segment is altered, refused or injected.

| obstacle | why | found by |
| --- | --- | --- |
| Multipath | see above | the option in the SYN-ACK; the socket, for a claim |
| TCP-MD5, TCP-AO | a lowered window breaks the signature | the same; or the first signed segment |
| IPsec | the programs see no segments, and the policy drops injected ones | the socket's route |
| `TCP_REPAIR` | its program sets the sequence numbers | the socket |
| an unlisted interface | | the socket's routes, both ways |
| another program in front | | `snd_nxt` passes the limit with no packet seen |

A claim is then refused with the cause. A connection on a listed port, or one that was claimed earlier, runs on and is counted, and `doctor` fails for ten minutes. Its claim stands, so its coflow completes.
A tracepoint sees every handshake to a listed port, so a connection that no tcx program saw is counted too.

## Options

| option | |
| --- | --- |
| Put Multipath's options into injected ACKs | It needs the data sequence numbers and keys, and further subflows would still escape. |
| Strip the option from the SYN | The connection would be scheduled, but a program would see a difference. [Built since, and undone](../bugs/in-place/multipath-clients-ran-free.md). |
| Reset what cannot be held | These programs never asked to be scheduled. |
| **Leave it alone, and count it** | Chosen. 0 of 40 connections are spoilt. Whoever may use Multipath can thus go around the schedule, though not in silence. `net.mptcp.enabled = 0` closes that. |
| Always take the first place on a hook back | Two such tools would change places for ever. The agent overtakes each program once, and again only after an escape. |
| Look a name up when its host reconnects | An agent with no link to that host would not hear of it. A connection to a listed port at an unknown address now prompts the look-up. |

After a host had moved, its connections were scheduled again after 7 s, and the seven earlier ones were counted. The name was in a hosts file, which Go's resolver keeps for 5 s.

## Upgrades

The kernel compares pinned maps only by size, and the new slot has the old one's size. So an empty directory among the pins names the layout. Maps of another layout are removed, and their connections run on unscheduled and are counted.
That was also run against the binary of e726fda.

TCP-AO, IPsec and `TCP_REPAIR` have no test. The test kernel lacks the first.
