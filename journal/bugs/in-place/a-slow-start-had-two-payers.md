# A restarted agent granted its whole port while its kernel still paid the floor (ZR7)

2027-01-10

**Found by** a tester who recorded clients under faults.

**How it showed.** A port with both streams and connections in place carried 1.54 times its capacity for up to 2.5 s after a restart, if a name server was silent or the machine was busy.

**Cause.** The gates open when the agent has caught up. The kernel stopped paying only at the first heartbeat, which waited for netlink calls and for look-ups of up to 2 s.

**Fix.** The first heartbeat is the first thing that follows the catching up, and it charges the gates with what the kernel has paid in the last window. Interfaces and names are followed beside the sweeps.
Only an intercepted connection that has no claim needs the hosts' addresses. It runs at the floor until they are known, from funds for which the gate keeps room.

**Not chosen.** The gates could wait for the first sweep, but streams would then stand still for 2 s. They could keep half of the port free meanwhile, but a host without a lease has only that half, and a cap would still be paid twice.

**Test.** `TestASlowStartLetsNotBothTheGateAndTheKernelPay` in `agent/inplace`. Before the fix the port carried 1.49 of its capacity.
Its first two versions passed without the fix. In one the restarted host was the sender, whose floor gets no credit from a peer that sees the link return. In the other a single sender's gate bounded the sum.
