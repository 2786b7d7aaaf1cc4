# A guess at an owner was billed (ZK3, ZO25, ZW12)

2027-01-10

**Found by.** Three testers independently: of the kernel path, of the operator's tools, and of the outside world. Our random stories found the case with no directory.

**How it showed.** After an agent's restart, all that a cgroup or a pod had moved meanwhile was billed to the default tenant, for good and with no flag. With no fault, so were the first bytes of one new cgroup in six (YO8). An agent that started with an empty disk and no leader billed no tenant at all.

**Cause.** The first sweep billed before the first search of the cgroups, the first list of pods or the first directory. "Not looked up yet" gave the same answer as "no rule fits". External accounts waited for one review, which a slow API outlasts.

**Fix.** An owner now says whether it is a guess. A guess is good enough to schedule a connection, but never replaces a tenant that was found, and is never billed. Its bytes wait in the kernel's copy of the book, under what the kernel knows of their socket: the pod's address, the cgroup and the user.

| other option | why not |
| --- | --- |
| Let the first sweep wait for the look-ups. | No connection would move until Kubernetes answered. It also misses a cgroup that is new to a running agent. |
| Leave the bytes ahead of their cursor. | Closed connections would keep their slots for as long, and claims behind those bytes would not be counted. |

**Cost.** Such bytes reach `usage` late: by 50 ms after a search, and by up to 10 minutes while Kubernetes does not answer. A note and a header have one more field while they are a guess.

**What is left (XP1).** A pod that ends while its agent is down is in no list, and nothing remembers it. Its bytes of that time go to `unknown pods`, except on a connection that the earlier agent had taken up on a listed port.

**Test.** `TestACgroupKeepsItsBytesThroughARestartAndItsRemoval` and `TestAPodsBytesWaitUntilItsOwnerIsKnown` in `internal/agent/inplace`. The random stories no longer excuse bytes of no tenant.
