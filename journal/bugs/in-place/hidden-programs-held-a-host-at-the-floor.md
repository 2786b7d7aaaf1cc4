# Hidden programs hold a host at the floor (W3)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After a second mount on `/sys/fs/bpf` and a restart of its agent, a host carried 3 to 6% of its port. Nothing said so.

**Cause.** The new agent found no pins, and loaded a second set of programs. The first stayed attached, and held each connection at the floor of an absent agent.

| option, judged by reading | |
| --- | --- |
| Detach the old links by their IDs. | That takes `CAP_SYS_ADMIN`, which the systemd unit does not give. |
| A living agent pins everything anew. | In a container it does not see the new mount. |
| **The new programs give the old ones notice.** | Chosen. |

**Fix.** A running agent sends one packet through each interface's ingress hook, with its cluster, host and secret in the control block. Programs of the same host with another secret erase theirs, and then leave every packet alone.
They answer with the number of their connections, which count as escapes. An independent tester found that `doctor` passed all the same, since their cause was not kept (GC3). It now fails. An agent that finds such retired pins again removes them. No map's layout changes.

**What is left.** Retired programs keep their memory until the hidden mount goes. Those of 0.3.0 take no notice.

**Test.** `TestProgramsWhosePinsAreHiddenHoldNothingBack`. It replaces a marked test that asked for the first option.
