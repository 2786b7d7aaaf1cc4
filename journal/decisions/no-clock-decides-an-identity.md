# No clock decides an identity

2027-01-09

Status: current

A restore numbers new hosts and tenants from the clock. Two restores of one backup, on new machines whose clocks show the same time, [gave out the same numbers](../bugs/security/numbers-outran-the-clock.md) (D60). A lost tenant's tickets then worked as the new one's.
We also found, by reading, that a lost number above the next one passed for a newcomer that the directory had yet to list.

| option | outcome |
| --- | --- |
| A random step at every restore. | [Built earlier, and failed](six-attempts-at-counts-and-numbers.md). A host's number has 31 bits. |
| A random mark for each host and tenant. | Not built. It says nothing of a number that is not listed, so the second hole stays. |
| A random branch for each loss of history, in each entry of the directory. | Not built. It takes 8 bytes a host, for what a short list says. |
| The same, with a list of the numbers at which each branch begins. | Chosen. |

Each restore, recovery or return to an old disk draws 64 bits. Certificates and tickets carry the branch of their number, and a home's key is endorsed for it. Agents and coordinators compare that with their list.
Branch 0 is left out of every format, so all that earlier releases signed stays valid, and a cluster that never lost history pays nothing. Elsewhere a ticket grows by 8 bytes, and the directory by about 20 for each restore.

**Cost.** An agent whose directory is from before a restore refuses the hosts and tenants made since, until it has a newer one. It cannot tell a later branch from a lost one.

**What stays.** We kept the note of numbers and the wait for the clock, so that repeats stay rare.

**Usage.** At first agents kept their unreported bytes by the tenant's number alone, and a second reader's test had those of a lost tenant billed to the new one. Each row now has the branch that the agent's directory gave the number, and the leader drops a row whose branch is not its own.
Dropping rows when a new directory comes would need no field, but a report can reach the leader before the directory reaches its host. The test is `TestALostTenantsBytesAreBilledToNoOther`.

**Test.** `TestARepeatedNumberGivesNobodyAnothersIdentity` repeats the numbers and the names. It replaces a marked test that demanded different numbers from equal inputs.
