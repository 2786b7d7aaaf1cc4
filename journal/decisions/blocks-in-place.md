# Blocks in place

2027-01-08

Status: current

## The problem

The Python and Go blocks always took tunnels, whose bytes pass through two agents. A claim could not replace them. It follows its connection, so a server that speaks first sends unscheduled bytes, and one that also closes has no socket left to claim.
It tells nobody how the connection ended, so a block could not give its word. And a block must know the way before it connects, or a server gets two connections.

## The options

| option | result |
| --- | --- |
| Connect, and then claim. | Not built. It has both races. |
| Hold back the handshake's last ACK. | Not built. The far agent needs the server's socket, which only that ACK creates. |
| The client binds a socket, and names it in its request. | Not built. It cannot know the address family before the agent has answered. |
| **The agent reserves the client's port, and the kernel catches the connection at its SYN-ACK.** | Chosen. It is one request, as for a tunnel, and reuses what catches unclaimed connections. |

The answer to `/v1/tunnel` begins with `direct` in place of `listening`, and has the same events after that. So each client only gained a `bind`, and one retry. Both windows stay at zero until both agents hold the claim.
That also holds back the server's FIN, and so keeps its socket. A test pauses the far agent for a second while the server writes and closes.

A claim takes a reset after the last read for no loss. A block resets to say that its stream is cut short, so a reserved claim counts any reset as a loss.

**The way is chosen once for each tenant and link between agents,** by an empty reserved connection to the far `probe_port`. That tries the far kernel, the route and the firewall, with no server involved.
A client falls back on a tunnel only if its handshake never ended. We meant to fall back after a failed claim too, since no byte has moved. But a server may have written an item and closed, and a second connection would hide that loss.
One exception had to be made. With `TCP_DEFER_ACCEPT`, the far agent finds only a pending handshake, and such servers work through tunnels. After 250 ms of that the connection is reset, and the client takes a tunnel.
Behind a translated port, the server has by then accepted it, so the block fails. Falling back there [gave a false `complete`](../measurements/a-reader-of-blocks-and-homes.md).

## A bug that this found

A write to a server that had closed hung for ever. The far kernel gives no credit for a socket that is gone, so no byte left, and no reset came. A standing grant usually hid that: 10,000 such blocks passed alone, and beside other connections one hung within seconds.
The writer's agent now pings, and so falls back on relayed signals. The far agent then fails the claim. Connections that nobody claims have no such rule.

## Measured

Emulated, by `go test ./internal/agent/inplace -run - -bench Blocks`, as root. These are medians in ms of a whole block with one upload, from its registration to `complete`, on ports of 25 Gbps. Nothing limits plain TCP, which also has no coflow.
**It is one run, in which all processes shared two cores of a busy machine,** so it shows only the order of magnitude.

| Go; Python | 50 KB | 10 MB | 1 GB |
| --- | --- | --- | --- |
| plain TCP | 0.3; 0.3 | 2.6; 2.5 | 186; 168 |
| tunnel | 58; 32 | 65; 34 | 1,435; 1,782 |
| in place | 15; 21 | 26; 34 | 402; 413 |

The port needs 320 ms for 1 GB. A small block spends most of its time on the seal and its commits, either way. Connecting took about 4.5 ms in place, and 3.5 through a tunnel.

## What is left

Dask keeps its own claims. Its connections are pooled, and its servers never close first. It too now takes tunnels under `encrypt_payload`. A block in a pod cannot reach a server in a pod, since the agent learns that server's host only from the handshake.
