# A store on a host's second address was neither held nor billed (XD1)

2027-01-10

**Found by.** The second reader of the external fixes.

**How it showed.** A store's virtual address was listed, and lay on a machine with an agent. A tenant with a cap of 10 Mbps read from it at about 5,000, and was billed nothing. That went on after the host had died and the address had moved. Release 0.4.0 held and billed it.

**Cause.** [The fix for ZW3](two-hosts-took-each-other-for-a-store.md) left out every connection with a host's further address, at both ends, although nothing else took its bytes up.

**Fix.** A client's host goes by the list alone, so an address that has moved cannot mislead it. A server's host stands back only where the client's takes the connection too: the client has a host's further address, and the server's address and port are listed and are not the agent's. A socket counts as accepted if it has a listener's backlog, or a listener on its port. What an agent accepts on its own port is never external, whatever address it comes from.

| other option | why not |
| --- | --- |
| An entry of one address overrides a further address. | A store in a listed network would stay free, and two such entries would bill twice. |
| The end with the higher port bills. | A server on a high port would pay for its clients, and their caps would not bind. |
| A server's host leaves out all that comes from a further address. | Nobody would bill a connection from a listed address to an unlisted one. |

**Cost.** Traffic between listed further addresses is held as external again, at the client's port only. Hosts whose own files list different servers can each leave a connection to the other.

**What is left (XD7).** A dead host keeps its further addresses until it expires. If one moves to a machine with no agent, a server's host still expects that machine to bill what it opens to a listed further address. This was only read.

**Test.** `TestAStoreOnAHostsSecondAddressIsHeldAndBilledOnce` and `TestAConnectionFromAListedSecondAddressIsBilledOnce` in `internal/agent/inplace/external`. The first replaces ZW3's test, which demanded that such a connection run free.
