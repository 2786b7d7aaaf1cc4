# A wide slice took the room of a burst (T154)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader captured the payload on a port of 20 Mbps, with jumbo frames, a slice of 40%, 500 starved coflows in place and another tenant that lived on the slice.
One run carried 131% of the port in 100 ms, and one at 8 Mbps 105.5%, out of about 65 of this kind. None did at a slice of 10% or 25%, or at an MTU of 1,500.

**Cause.** [The fix of T90](large-probes-starved-other-tenants.md) cut the kept room down to what leaves the slice whole. That is right for grants that a stalled sender may never use.
But it also cut the room for bytes that had passed already, and for a crowd's grants that were about to leave together with TCP's timer.

**Fix.** The agent tells the gate how much of the room is certain to be used: what the connections' lead has grown by, the head starts, and the grants that TCP's timer will send within 100 ms.
That much is kept in front of the slice too. A grant that is still unused after 350 ms no longer counts as certain, so stalled connections cannot shut the slice out.

**Cost.** A wide slice is paid later beside such a crowd. Over 60 s, a tenant that was due 20% of the port got 20.6 to 21.5%, where it had got 21.3 to 23.2%.
One that was due 40% got too little with and without the fix (T155 in the README): 30% either way at 20 Mbps, but at 8 Mbps 22% where it had got about 33%. Before T90's fix it got 6 to 8%.

**Tests.** `TestAWideSliceLeavesRoomForBytesThatAreCertainToCome` in `internal/sched/gate`, whose port carried 115% at a slice of 25%, and 132% at 40%.
The agent's half has `TestACrowdsGrantsAreCertainOnlyWhileTCPsTimerIsDue` and `TestBytesThatHavePassedAndHeadStartsAreCertain` in `internal/agent/inplace`, which run its arithmetic without a kernel. No test makes the burst on the wire at will.

**A trap.** A link's counters are no measure here. They include the agents' own messages, which beside such a crowd take 10 to 80% of a slow port's rate.
