# A stranger's hellos kept all agents from dialling in (X92)

2027-01-09

**Found by.** An independent reader.

**How it showed.** A flood of hellos on port 7402, from any address, delayed every agent's new connection.

**Cause.** That port paced its accepts, so connections waited in the kernel's backlog in the order of their arrival.

**Fix.** It uses [the same listener as the other ports](a-strangers-hellos-kept-members-apart.md), at the same rate as before. Its own pacing is deleted.

**Still open.** A flood from a node's own address. Nothing in a hello tells the two apart. A node could put a cheap proof into its hello, but all nodes would need a shared secret for that, and its rotation. That was not tried.

**Tests.** `TestAnAgentOvertakesTheHellosOfAnotherAddress` in `internal/net/control`. `TestAStrangersHellosHoldUpNoNodeOnHisOwnMachine` is expected to fail.

## A second look, 2027-01-09

Three designs were weighed by reading. None was built, and the test keeps its mark.

| design | what stands against it |
| --- | --- |
| A keyed hash in a node's hello puts it first. | Nodes share no secret: tenants have the authority's certificate too. One would have to be issued, stored and rotated. The listener would also have to read the hellos of the connections that it keeps back, and beyond 4,096 of one address it closes them unread. |
| Nodes dial from ports below 1024, which count as an address of their own. | It takes another capability, and fails behind NAT, and in containers where every user may bind those ports. |
| Nodes dial from the port on which they listen, which no other user can bind. | That allows one connection to each peer, but a link has stripes, and a dial is hedged. |
