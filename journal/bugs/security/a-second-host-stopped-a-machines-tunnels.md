# U27: A second host at an address stopped the tunnels to it

2027-01-09

**Found by** an independent reader.

**How it showed.** A join token's holder joined at an existing host's machine. Tunnels to that address were refused as ambiguous.

**Cause.** Nothing proves the address that a host states, and agents had no reason to prefer either.

**Fix.** The setup records when each host last stated a new address. The directory marks one that came after the machine's owner, and agents pass it over. Both fields are of protocol 13.

| other option | why not |
| --- | --- |
| Refuse such a join. | Several agents on one machine are allowed, and a host can move there later. |
| Prefer the lowest number. | An older host could move there, and would then get the payload. |
| Prefer whoever came first, at any port. | A squatter that came first would silently get the payload, where now the tunnel is refused. |

**Still open.** Tunnels are refused as before if the squatter came first, or the owner has joined at another port than 7403. The cluster cannot tell those two cases apart.

**Tests.** `TestAJoinTokenStopsNoTunnelToAnotherHost` and `TestNoHostBecomesTheOwnerOfAnothersMachine`. `TestAJoinTokenStopsNoTunnelToAHostAtAnotherPort` is expected to fail.

## The second fix, 2027-01-09

A token for any host now neither joins nor moves onto a machine that another host has, and the refusal names that host. So a squatter that came first is seen, and one that comes later stays out at any port.

The plan was to refuse every such address, and delete the latecomers. But a new machine often gets a dead one's address, and would then have waited ten minutes for that to expire. Two hosts can also swap addresses.
So the very address of another host is allowed: to a move always, and to a join if the leader does not hear that host. Only one of the two can listen there, so the first keeps the tunnels, at any port.

**Cost.** A second agent on one machine needs a token that names its host. If such a machine changes its address, the second host's move is held, with a warning, until it joins anew.

**What is left.** A token that names its host can still put it beside a host at another port than 7403, where tunnels are then refused. An administrator has chosen that host.

**Tests.** The marked test passes, and both now also have three hosts that join elsewhere and move there. `TestASquatterThatCameFirstIsNamedToItsVictim` is new.
