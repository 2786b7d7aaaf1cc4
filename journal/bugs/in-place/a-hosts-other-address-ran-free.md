# A host's other address runs free (W2)

2027-01-09

**Found by.** An independent tester.

**How it showed.** A connection to a listed port at a host's second IPv4 address, or its IPv6 address, ran at Gbps on a port of 100 Mbps, and counted as no escape.

**Cause.** A client's kernel knew each host only by its agent's address, and took any other for outside the cluster.

| option, judged by reading | |
| --- | --- |
| Hosts publish their addresses through the leader. | A floating address is stale in an outage, and many hosts share such addresses as a container bridge's. |
| The client's agent asks at each unknown address. | It would dial outside servers, and the first connection would escape. |
| **The server's kernel names its host in the SYN-ACK,** as [for pods](../../decisions/pods.md). | Chosen. It is never stale, and needs no agent. |

**Fix.** A host without pods names itself only on `unclaimed_ports`, and only at addresses other than its agent's. From its third SYN-ACK on it leaves the option out, so a path that drops it still connects.
A client without pods ignores a name whose check does not fit, which is another cluster's but for one case in 4,096.

**What is left.** Where the path removes or drops option 253, or the server's interface is not listed, such a connection still runs free, unseen. A path that drops the option delays it by a second or more.
An independent tester found that a handshake which loses its first two SYN-ACKs runs free in the same way (GC2). That is [mended since](lost-syn-acks-freed-a-connection.md).

**Tests.** `TestAListedPortIsScheduledAtAHostsOtherAddress`, `TestAPathThatDropsAHostsNameStillConnects`.
