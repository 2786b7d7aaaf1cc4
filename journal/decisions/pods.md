# Scheduling pods from inside their namespaces

2027-01-08

Status: current

## The problem

On a real Kubernetes, Spark's executors in ordinary pods had 0 bytes scheduled, and `doctor` passed. Three things stood in the way.
The programs could not find a pod's socket, a pod could not reach the agent's API, and nothing said which host has a pod's address.

The options that were not chosen were judged by reading, and not built.

## Where the programs run

| | for | against |
| --- | --- | --- |
| on the host's interfaces | no new privilege | Over VXLAN they see UDP. A segment that is refused there is lost, whereas one that is refused at the socket's own interface stays unsent. |
| on the host's end of each veth | no new privilege, and plain TCP | The same loss, since the segment has left the pod. Network plugins such as Cilium own that hook, and ipvlan has no such end. |
| **inside the pod, on its own interfaces** | The programs are the host's, unchanged, and no network plugin matters. | The agent needs `CAP_SYS_ADMIN`, and two `setns` calls around each program that it runs for a pod. |

All namespaces share the host's maps, so pods and host draw on the same budgets. A routed pod's packet meets the programs twice. The second time it is a forwarded packet, which they leave alone.

## Which host has an address

| | for | against |
| --- | --- | --- |
| each agent watches all pods | exact, after a delay | Every pod's change goes to every node. A pod's first connections come before its address is published. |
| each node's `podCIDR` | small and stable | Calico's and the clouds' allocators do not keep to it. |
| agents report addresses to the leader | needs no Kubernetes | Pods' churn enters the directory, a reused address is stale for a while, and an outage stops new pods. |
| ask the address, on a port that its agent serves | simple | Network policies block it, and it costs a round trip. |
| **the server's kernel names its host in the SYN-ACK** | No table, so nothing is ever stale. It works with no coordinator and no agent, and passes wherever the connection does. | A path that removes option 253 leaves the connection unscheduled. |

The option has 8 bytes, which fit beside a Fast Open cookie: 20 bits of the host's number, and 12 of a hash of both addresses and the cluster's name.
A different hash at the client shows translation at once, where hosts had to wait 3 s at the floor for the far agent to find no socket.

## How a pod reaches its agent

A listener on the node's address would be open to the network, and would have to trust source addresses. A mounted Unix socket needs a `hostPath` in every job, and a change in each client.
So the agent listens on the pod's own `127.0.0.1:7404`. No client changed, and the listener says which pod calls. It costs that port in every pod.
A pod's Unix users count as one, because it chooses them itself.
