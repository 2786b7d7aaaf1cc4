# A refused claim left the earlier one standing (K134, D175)

2027-01-06

**Found by.** K134: a tester of the clients. D175: a tester of its fix.

**How it showed.** A warm connection of one coflow was claimed for another, and refused as `coflow_closed`, `bad_token` or `unknown_host`. The program took it for unclaimed, as documented. The first coflow was then abandoned, which reset the connection.

**Cause.** Only the beginning of a new claim closed the old one, and those refusals came before it.

**Fix.** Once the caller is known to own the socket, every refusal but `peer_down` closes the claim that it had when the call began. So does the refusal of a pool's `claim` order for its ticket, which comes earlier and was missed at first (D175). A claim that is repeated after its coflow's seal now succeeds, since refusing it would close it under a program that is still writing.

**Cost.** A claim takes the agent's lock once more.

**Test.** `TestARefusedClaimClosesTheEarlierOne`, `TestAPoolsRefusedClaimClosesTheEarlierOne` and `TestAClaimMayBeRepeatedAfterItsSeal` in `agent/inplace`.
