# Connections to a Service's cluster address

2027-01-08

Status: current

## The problem

kube-proxy rewrites such a connection on its client's node. The programs [run inside the pods](pods.md), so the client's saw the Service's address, and the server's saw its own.
Agents name a connection by its addresses, so the far one could not find the socket. The connection ran unscheduled, and failed `doctor`.

## Options

Only the last was built.

| how the server's socket is found | for | against |
| --- | --- | --- |
| by the client's address, in a table that each SYN-ACK fills | any kind of translation | A client may use one port for two Services, and masquerading changes that address too. |
| the SYN-ACK carries the server's own address | likewise | IPv6 does not fit among TCP's options, and masquerading is as above. |
| from Kubernetes' endpoints | needs no kernel | It does not say which backend got a connection. |
| **the client's agent asks its host's connection tracking** | It is exact, also for masquerading and changed ports. The server's agent and the protocol do not change. | It covers only what netfilter does on that host, in the default zone. |

## What was decided

The SYN-ACK already names the server's host, with a hash of the addresses that it sees. If that hash differs from the client's, the agent looks the translation up, and checks the hash again with the result.
So a second translation further on is still an escape, and no other socket is claimed by mistake. A connection with no translation costs no look-up.

The claim keeps the outer addresses in its note, since the kernel may have forgotten them when the next agent starts.
Signals are segments of the connection, so they are translated with it.

The kernel cannot know whether a translation will be found. So it now holds every such connection until the agent has looked, and at the floor while that agent is down.
A Service whose backend is on the client's own node is left alone, and is no longer counted as an escape.

## Checked

`TestAServiceIsScheduledThroughItsAgentsRestarts` writes kube-proxy's kind of rule with nftables: routed, masqueraded with random ports, and IPv6 over VXLAN. Flooded through each agent's restart, ports then carried 0.98 to 0.99 of their capacity (emulated).
kube-proxy itself [was run later](../measurements/a-reader-of-services-and-uplinks.md), in nftables mode only.

## Not built

A client on the host's own network is translated before the programs see its packets. A NodePort on another node is translated there. Both stay unscheduled.
