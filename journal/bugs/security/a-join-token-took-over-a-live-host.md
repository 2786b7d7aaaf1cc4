# A join token took over a live host (X6)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** The holder of a token for new hosts got other tenants' tunnels in three ways: by repeating a live host's join with its public key, by taking its machine's DNS name, and by reporting its address while its agent restarted.

**Cause.** Each time the cluster believed what a joiner said. A known public key made a join a retry, which could change the address. A stated address excused a name. A reported address expired the other host after 2 s, which freed its name.

**Fix.** A repeated join must be the same in every field, and changes nothing. A displaced host still stops counting as missing after 2 s, but keeps its name and its tunnels until it has been silent for `expire-hosts`.
A host whose chosen name is known to DNS is marked in the directory. Agents resolve such a name by DNS first, so it never outranks the hosts on that machine, whichever joined first and wherever it has moved.
An address that the registry would refuse is also no longer proposed, since it spoilt the entry for every host that had moved.

**Cost.** When a new host takes over a dead one's address, tunnels to that address are refused as ambiguous for up to `expire-hosts`, and no longer for 2 s. Tunnels to its name work. An agent asks DNS about a marked name once a minute.

**Tests.** `TestAJoinTokenCannotChangeALiveHost`, `TestAJoinTokenCannotTakeAnotherMachinesDNSName` and `TestAJoinTokenCannotEvictAHostWhoseAgentRestarts` in `test/hostile`, `TestANameThatAHostChoseNeverOutranksTheMachineItStandsFor` and `TestADisplacedHostKeepsItsNameUntilItHasBeenSilentForLong`.
