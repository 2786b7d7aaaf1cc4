# Tunnels: a TCP connection on top of flows that outlive it

2027-01-04, with additions on 2027-01-05

Status: current

A tunnel looks like the easy part: two flows, one each way, and two copy loops. The work was in three places where a flow
and a socket disagree about what an ending is.

## A cut must not look like an end

HTTP/1.0, `nc` and many home-made protocols take the end of the connection for the end of the data. So a tunnel that breaks
must reset. The obvious way is to set `SO_LINGER` to 0 in the error path. That covers every failure but the likeliest: a
killed agent runs no error path, and the kernel closes its sockets with a polite FIN. So we turned it round. Every socket
is born set to reset (the listener passes that on to what it accepts, which leaves no gap), and only a connection whose
two flows have both been confirmed is switched back, just before it is closed. `TestCurl` kills the agent under
`curl --http1.0`.

The second hole is smaller. Linux reports a reset once, to whichever call comes first. If that is the write of one copy
loop, the read of the other gets 0 bytes, exactly as for a half-close, and may pass a clean end on before the first loop
has cancelled it. On each end of stream we therefore make a write of no bytes, which fails on a socket that has been reset.

## A flow resumes, and a socket does not

Flows survive a restart of an agent; that is their point. A restarted exit is offered the old flow again, with the same
header, and cannot tell it from a new one. It would dial the server again. Then either the answers of two different
connections are spliced at some offset, or a request that was delivered but not yet acknowledged is delivered twice.

| option | why not, or why |
| --- | --- |
| break tunnels whenever a link between agents breaks | it throws away resumption, which costs nothing otherwise |
| keep the open tunnels on the exit's disk | an fsync for each connection, and agents store nothing |
| derive the way back's ID from the way out's | the natural choice, and the one that splices |
| **the exit draws the way back's ID, and the entrance echoes it as the first 8 bytes out** | chosen |

A second way back tells the entrance that the exit has restarted, and a wrong echo tells the exit. It costs one round trip
at the start, which TCP would have cost too. The server may see one empty connection. IDs are 63 random bits, so hosts
and incarnations need no agreement.

## Who may ride

A loopback port is open to every user of the host. We could put a secret into the stream, but then `curl` could not use it.
A Unix socket has permissions, but Spark's client and most programs want a host and a port. So the agent asks the kernel
who owns the connecting socket, with one `sock_diag` look-up (reading `/proc/net/tcp` would walk every socket on the host),
and compares that with the owner of the socket on which the tunnel was asked for. The look-up has two traps: for a socket
that is gone it answers with a listener on the same port, and it shows a closed one as root's. Both count as unknown, and
are refused.

That leaves tenants who share one Unix user, which is how standalone Spark runs. We cannot stop them, but we can make it
show: Spark's ports take one connection each, so a thief breaks the owner's fetch.

## A port lives as long as its request

The first sketch had `POST` to open, `DELETE` to close, `GET` for why it failed, and a lease so that a killed owner did
not hold its coflow open for ever. One streamed answer replaced all four: the port closes when the request does, the lines
say what happened to each connection, and the end of the stream says that the agent died. The last two are what let Spark's
plugin tell "the tunnel broke" from "the executor died".

We meant the agent to close idle connections some time after the seal, since Spark pools them. It cannot know what is idle
and what is thinking. Once the plugin owned its connections the need went away, and the agent never cuts one.

## Measured

Real processes, 2 hosts on loopback, a shared machine. `iperf3` with two streams through ports of 80 Mbps: 79.5 to 79.6 Mbps
out and 79.6 to 79.8 back, in four runs (`go test -v -run Iperf3 ./internal/agent/tunnel`).

At first 8 of 109 fresh clusters lost their first connection to "the agent does not answer". We suspected the offer's
callback, and then a lost wake-up. It was neither: the handshake between agents could swallow the first byte of a link's
first frame. After that was mended, 60 of 60 passed.
