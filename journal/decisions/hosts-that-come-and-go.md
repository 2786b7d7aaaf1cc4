# Hosts that come and go

2027-01-05

Status: current

An autoscaler never calls `host remove`. Its dead hosts stayed for good, failed `doctor`, held their names, and made tunnels to a reused address ambiguous.
And `join` with a new address said "had joined already" and kept the old one.

## The options

Only the last was built. The others lost on paper.

1. **Remove a host after a silence.** Removal revokes its certificate, so a long partition would need an operator, and a host that returned would have lost a capacity that was lowered.
   Worse, removal excuses a host from the evidence that completes a coflow with tunnels: silence would count as an acknowledgement again.
2. **Take its address out of the directory.** A host that is cut only from the coordinators would lose its flows, and the promises excuse no such fault.
3. **Let a newcomer take a name or an address at once.** Anyone with the join token could then evict a host whose agent is restarting.
4. **Two steps.** A silent host first *expires*, which changes only what people and newcomers see. The planner never hears of it. Removal follows a week later, or when the name is taken.

So a false expiry costs nothing, and it can come early: after 10 minutes, or 2 s once another agent reports from the same address. Each leader times a silence by its own monotonic clock, and one that hears nobody times none.

The price is that a seal of tunnels that names no hosts still waits for the dead, for up to that week. A successor with the same name waits the 10 minutes.

## What was measured

`go test ./test/e2e -run HostsAreReplaced -long -v`, once. Real sockets on one crowded machine: three coordinators as processes, and 200 agents with ports of 20 Mbps in the test's process.
Hosts expire after 4 s and are removed 10 s later. All 200 are stopped without notice and replaced, 20 at a time, while 32 jobs run coflows of about 100 KB. A third of the successors reuse the address, a third
the address and the name, and a third neither.

It took 116 s with no step of an operator's. 40,816 coflows completed with the right bytes, and the 59 that did not had each lost one of their own hosts. No tunnel reached the wrong machine, and at the end the cluster knew
exactly the living hosts.

The first try ran out of files: with random pairs, 200 agents in one process open 40,000 links. Each host now has four partners.
