# Attaching on Linux 6.1

2027-01-10. Status: current.

## The problem

Debian 12 and Amazon Linux 2023 came with Linux 6.1. It accepts our programs, but has no tcx, so they could not be attached.
`tc` can attach them, but its filters differ from links in a way that matters. A link ends with its pin. A filter stays until somebody deletes it from inside its network namespace.
Our programs hold connections at the floor for as long as they run, so a filter that is left behind is an outage.

## Options

| option | verdict |
| --- | --- |
| Run the command `tc` | A trial paced flows that way. It needs the command in the image, and detaches nothing. |
| A filter that holds the program | `in-place remove` would have to find and enter every pod, also those whose files have gone. Removing the pins by hand would leave the host at the floor. |
| A flag in a map that tells the programs to stop | It covers the command, but not the removal of pins. |
| A filter that holds a stub, which jumps through a pinned table | Chosen. |

The kernel empties a table of programs when its last pin or descriptor goes. The stub then passes every packet on. So the pin means what it means with tcx, and
package `clamp` cannot tell the two apart. Writing the table replaces a predecessor's program with no gap. The cost is one jump for each packet, which was not measured.

- **Order.** Priority 1 is the first, and Cilium uses it too. Within a priority the newest BPF filter runs first, so overtaking works as with tcx. A filter of another kind at priority 1 cannot be overtaken; ours then takes the next.
- **A pod that has lost its interface** is known by its link's index with tcx. Here it is known by a table that no program uses any longer.
- **The qdisc `ingress`** would take the filter for leaving packets too, and run it on arriving ones. It is refused by name.
- **The library** is vishvananda/netlink, which skips attributes that it does not know.

## What 6.1 lacks

- The netfilter hook. Segments are then held at the interface, which [shrinks the congestion window](what-a-slow-port-wastes.md) of slow connections.
- Programs whose pins are hidden are replaced rather than given notice, since the new filter has the same handle. Their connections are let go, but not counted as escapes.

## Checks

`test/kernels/run` boots Debian's 6.1 and 6.12 under QEMU. Each loads the programs, attaches them, paces a claimed connection over IPv4 and IPv6 and one between pods, and removes them.
That takes about two minutes. One boot in four crashed in `getrandom`, on a breakpoint that the kernel had already removed from its own code: QEMU's second processor had missed that.
With one processor the tests took twice as long, and one ran out of time. So the machines have `rdrand`, and one that crashes in just that way boots once more.
Package `packethook` tests `tc` on newer kernels too.
