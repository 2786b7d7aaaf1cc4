# Two hosts took each other for a store (ZW3)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** Two hosts had second addresses in a network that was listed as `external`. 10 MB between them were billed as 20 MB, once to the client's tenant and once to the server's.

**Cause.** A host knew the others only by their agents' addresses.

**Fix.** An agent's hello states the further addresses of its listed interfaces. The leader saves those with the host, as it does a move, and the directory takes them to every kernel. An agent whose addresses change connects anew, to say so.

| other option | why not |
| --- | --- |
| The server names its host in the SYN-ACK, as on listed ports. | That tells only the client. The server would still bill, unless the client's packets had an option too, which real stores would then see. |
| Take the addresses of all interfaces. | kube-proxy puts every Service's address on one, and a store may lie behind such an address. |

**Cost.** A new field in the hello, the directory and the stored host, which is empty on a host with one address. Bytes between two new addresses are billed twice until the others have heard of them, which takes about 5 s and a leader.

This first fix left out too much: see [XD1](a-store-on-a-hosts-second-address-was-free.md).

**Test.** `TestAStoreOnAHostsSecondAddressIsHeldAndBilledOnce` in `internal/agent/inplace/external`.
