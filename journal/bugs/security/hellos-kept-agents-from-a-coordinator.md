# A stranger's hellos kept all agents from dialling in (X92)

2027-01-09

**Found by.** An independent reader.

**How it showed.** A flood of hellos on port 7402, from any address, delayed every agent's new connection.

**Cause.** That port paced its accepts, so connections waited in the kernel's backlog in the order of their arrival.

**Fix.** It uses [the same listener as the other ports](a-strangers-hellos-kept-members-apart.md), at the same rate as before. Its own pacing is deleted.

**Still open.** A flood from a node's own address. Nothing in a hello tells the two apart. A node could put a cheap proof into its hello, but all nodes would need a shared secret for that, and its rotation. That was not tried.

**Tests.** `TestAnAgentOvertakesTheHellosOfAnotherAddress` in `internal/net/control`. `TestAStrangersHellosHoldUpNoNodeOnHisOwnMachine` is expected to fail.
