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

**What stays.** We kept the note of numbers and the wait for the clock, so that repeats stay rare. Agents still key their saved usage by the tenant's number. If that is repeated, bytes that a cut-off agent has yet to report are billed to the new tenant.

**Test.** `TestARepeatedNumberGivesNobodyAnothersIdentity` repeats the numbers and the names. It replaces a marked test that demanded different numbers from equal inputs.
