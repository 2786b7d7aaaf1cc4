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
