# What a reader did went unseen (most of T45, part of A18)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

In each of these a coflow failed although nothing was lost.

| ID | how it showed, and its cause | fix | tests |
| --- | --- | --- | --- |
| T45 | The kernel forgot a closed socket before the agent's next look, which came every 2 s. | The agent also looks as soon as it reads the program's end. | `tunnel`: `TestAServerThatItsKernelSoonForgetsFailsNoCoflow` |
| A18 | The server's host rebooted after the client's agent had seen a good end, but before a leader had. The server's open tally failed the coflow. | Only the host that made a claim answers for it. The other still reports the losses that it sees. | `inplace`: `TestARebootOfTheServersHostFailsNothingOnceTheClientsHasSeenTheEnd`, `TestARebootOfTheServersHostFailsACoflowWithBytesUnread` |

**What remains.** The rest of T45 and of A18 is in the README's limits.

**Cost.** One more look at a program's socket for each tunnel.

## What was tried for T28

A reader that polls with `SO_RCVLOWAT` above its last bytes is woken only by the stream's end. These ways to give it one were weighed, and none was built.

- **Send the end after a pause.** Nothing shows the option from outside, so every resting reader would get it too. A half-closed one then vanishes from `sock_diag` at once, and any other when it closes, before the agent has seen it read. Their coflows would fail.
- **Hold the program's own end back meanwhile,** with a socket filter. That keeps its socket in sight, but needs a capability that the deployed agents lack, and comes too late for a program that has half-closed.
- **Read the option with `pidfd_getfd`.** That needs the right to trace every job on the host.
- **Read or lower the option with BPF.** The agent's program on `lo` cannot. An iterator over sockets could, with `CAP_PERFMON`, and so could a program on every job's cgroup. Either lets the agent into all sockets of the host.

An independent reader tried the second way on plain sockets, with `IP_MINTTL` in place of the filter, which needs no capability. The reader woke, and its socket stayed in sight with its unread bytes after a close or a half-close.
But the option holds back the program's data too. Once it is lifted for that, a half-close takes the socket out of sight at once, as the end does to one that had half-closed before.
So it would wake only some such readers, and fail the coflow of any program that rests, writes, half-closes and then reads. It was left out.
