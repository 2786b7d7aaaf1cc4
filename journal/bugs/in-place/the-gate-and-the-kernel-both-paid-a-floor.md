# The gate and the kernel both paid a floor (RY3)

2027-01-10

Status: mended by [the rule of one payer](../../decisions/a-dead-agent-is-an-expired-lease.md), and not by the patch below. All figures are simulated, and it was not staged on real processes.

**Found by.** `torture --scale 250 --transports in-place --seed 1586005`. With no lease, one connection was granted 298 KB in 100 ms, and the promise allows 275.

**Cause.** The scheduler was wrong. The receiver's agent was dead, so the sender's kernel paid the connection its floor. That may be 237 KB in a window, if it is the only connection and has saved up.
The receiver's kernel had given more credit than that. The sender's agent still had a flow for the connection, saw credit without a grant, and granted the other 61 KB.

`Gate.pause` takes the kernel's room off a flow's rate at the floor, but always left it the slice's rate, which is 150 KB here. That is meant for the moment after the other agent is back.

**The patch** is [beside this file](the-gate-and-the-kernel-both-paid-a-floor.patch). It is not applied, because [a pinned seed fails](../../measurements/ten-seeds-traced.md#the-patches-in-whole-runs) with this patch and another together.
Only a backlogged lane keeps the slice's rate. One whose other end is lost has no claim to the slice, and gets what the kernel leaves, which is at least one grant in a window.
With the rule switched on just before the miss, the worst window of that run holds 0.992 of what is allowed, for 1.084.

**What is left,** by reading. If the other agent returns within 100 ms of such a burst, the lane is backlogged again, and both may pay it in one window. No run has shown that.

**Tests.** `TestTheGateAddsLittleToTheKernelsFloor` in `gate` comes with the patch, and fails without its rule. The seed is now `TestAGateWithoutALeaseAddsNothingToTheKernelsFloor`.
