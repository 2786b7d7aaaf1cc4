# What a kernel needs to keep a port full while its agent is late

2027-01-10. Status: current. This design is not built.

## Today

A budget holds the room that the port's 100 ms had when it was lent. On a full port that is under 4 ms. So the kernel covers an agent that is a few milliseconds late, and then stands still until the floor begins.

That is enough on busy cores. With a spinning process on each of five cores and no priority, 4 hosts of `crowded` had a mean CCT of 782 ms, against 684 without those and CUBIC's 1,223. Small p99 was 25 against CUBIC's 158, and the makespan 11.4 s against 10.5. The kernel made over half of the grants. These are single runs.

## What is missing

1. **Room that grows.** The gate knows when each of its past grants leaves the window. It can lend that schedule, for 50 ms in steps of 5. Such grants expire with the budget, and leave a gap before the floor.
2. **A clock.** The kernel acts only when a packet passes. A peer whose agent is on time can be the clock, if the late kernel may run a frame or two ahead of its bucket. That peer must ping a lane that stood still when the lateness began. Where both agents are late, nothing wakes the lane before TCP's probe.
3. **Dates.** The gate books the kernel's grants when it next looks. After a pause of 50 ms, they stay in the window up to 50 ms too long, and the port then stands still for as long as it has gained. So the kernel must count grants and arrivals by time, and the gate and the trace must book them at those times.

The first without the third gains nothing for a single pause. So the three must come together, in the kernel, the gate, the trace and the simulator.
