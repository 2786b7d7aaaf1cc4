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

## Whose a pod is

Each agent watches only its own node's pods, and maps their addresses to tenants. That takes two kinds of request, so it has a small client of its own and not Kubernetes' library.
An address is published only after its pod has started. Until then the pod is the default tenant's, and its connections then change hands.
The socket's cgroup would name the pod from its first byte, and also a pod on the host's network. It was not built, because the test's kubelets run on cgroup v1, where sockets do not carry it.

## When a pod loses its interface first

No reset can leave it then. Its agent voided the claims, and the far host let those connections go, as it does after a change of tenant. Each sent a congestion window with no grant.
[A reader](../measurements/a-reader-of-pods-and-connectors.md) saw ports at 157% (T320). In a test with eight connections, 1.2 to 1.8 MB arrived (emulated).

| the far host | outcome |
| --- | --- |
| leaves them to the floor | Not built. The pod's host would keep no room for those bytes. |
| keeps every void claim's window shut | Not built. That freezes a released host's connections, and those of a namespace that has lost only its file. |
| **is told that the socket is gone** | Chosen. It keeps the window shut, and resets its own socket once that has bytes to send, as the other kernel would have. |

The pod's agent says so only if it has seen the socket break, or the namespace had no running interface when its file went.
The fear had been that a reset discards what a slow server has yet to read. Linux keeps those bytes, and the test checks it.
A pod that went while its agent was down was at first let go as before, and its port then took up to 276%. But a pinned link shows that its interface has been deleted, so the next agent reads that.
That alone changed nothing, since the new agent has no flow on which to say so. It now remembers those claims, and says so when the far host opens one. An interface that was only set down [passed for a working one](../bugs/in-place/a-pod-that-was-set-down-passed-for-working.md) for longer.

## What is unscheduled

An escape counts only connections on listed ports, which is why `doctor` had passed. The agent now subtracts what it has scheduled from its interfaces' counters, less 66 bytes for each packet. That needs no work for each packet.
It goes by the busiest listed interface, because an overlay's bytes pass two. So a host with two busy cards shows too little.

## Measured

Emulated: four hosts in network namespaces on 7 cores, with links of 300 Mbps and one pod each. A giant of 48 connections runs in the pods. Another tenant fetches 1 MB from each of three pods, which takes 0.083 to 0.085 s when idle.
Each cell has the medians of 20 fetches, in seconds, for two runs. Plain TCP ran first in each. The code included [inferred coflows](inferred-coflows.md).

| | plain TCP | neither claims | the small one claims | unclaimed over plain TCP | giant, Mbps: plain; scheduled | shown as unscheduled |
| --- | --- | --- | --- | --- | --- | --- |
| routed | 0.562; 0.638 | 0.090; 0.090 | 0.095; 0.094 | 0.16; 0.14 | 1,106 and 1,108; 1,025 and 1,024 | 0.2% |
| VXLAN | 0.773; 0.723 | 0.093; 0.093 | 0.100; 0.101 | 0.12; 0.13 | 1,067 and 1,064; 1,012 and 1,014 | 1.1% |

The target was 0.15, which one routed run missed. Its idle time alone is 0.148 of plain TCP's. The giant loses 5 to 8%, of which 3% is the headroom in the capacity.
Before unclaimed traffic was ranked by attained service, one run over VXLAN on 3 cores gave 0.457 s unclaimed and 0.105 s claimed, against 0.751.

On a real Kubernetes 1.34 (`make test-kubernetes`), Spark 3.5.10 read 37.6 to 45.1 MB from other nodes in each job. Its tenant's count was 0.02 to 0.07% above that every time, with the plugin and without, routed and over VXLAN.

Entering and leaving a pod takes 3.6 to 4.0 µs (real, three runs). Only the agent's own calls pay that, and no packet does. Pods were not measured on fast ports.
Following 110 idle pods took 7% of a core when each was looked into every second, and takes 5% with rests of up to 15 s (real, one run each). The files are still listed every 50 ms.

## What failed

- The first plan checked a pod's Unix user as a host's is checked. The agent's shared `sock_diag` socket belongs to the host's namespace, and the check protected nothing anyway.
- Spark's plugin makes its claims through a pool, so pods could not simply be refused pools along with tunnels.
- `helm upgrade --reuse-values --set inPlace=null` changed nothing, and left the programs in the kernel. Turning it off has a value of its own.
- The coordinators' pods needed a shell to copy their first credentials. `--first-credentials` does that now, so the image holds one file.

## Not built

Both were judged by reading, and neither takes little code.

**Linux 5.15 and 6.1** lack tcx, which the agent uses in four ways: to attach, to outlive itself by a pinned link, to replace a program with no gap, and to stay in front of others.
Classic `tc` filters need netlink code for each, and a search of every interface to remove them. They also cannot get in front of a filter that has the first priority.
No such kernel was at hand, so nobody knows whether its verifier takes the programs.

**A block from pod to pod.** Its reservation could learn the server's host from the handshake. But two pods on one host have no port between them and no tunnel, so nothing could acknowledge their bytes. A block would then work or fail by where its peer was placed. Such a program can claim its connections instead.

A Service's cluster address [came later](services.md).
