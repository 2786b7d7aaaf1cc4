# Enforcing again stalled a sound host (ZK9)

2027-01-10

**Found by** a tester of the kernel path.

**How it showed.** An agent was down, the off switch was used, and the cluster enforced again. A download from that host then took 32 MB at line rate. Its receiver got no byte from a sound host either, for 50 s.

**Cause.** An unheld kernel pays each lane 32 MB ahead. Grants were taken back only once for each absence, so those stayed. The receiver's gate kept room for the credit that its own kernel had paid while unheld.

**Fix.** A grant without a limit marks the connection, and its first packet after the host is held again takes the grants back, as at the start of the floor. The sender's new epoch returns the receiver's credit. Where no signals pass, the receiver lowers its own limit.

**Test.** `TestEnforcingAgainTakesBackADeadAgentsGrants` in `agent/inplace`.
