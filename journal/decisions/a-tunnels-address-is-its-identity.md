# A tunnel's address is its identity

2027-01-09

Status: current

## The problem

A tunnel was a port of `127.0.0.1` that the kernel chose. The kernel gives a closed port out again at once: in a test, the 86th tunnel got an earlier one's.
A program that dials late, or again, then reaches another tunnel's server. [Dask lost rows that way](../bugs/tunnels/a-late-dial-reached-another-worker.md).
The check of the Unix user does not help, since both tunnels are the same user's, and often the same process's.

## The options

Only the last two were built. The other numbers are arithmetic.

| option | why not, or why |
| --- | --- |
| a secret in the stream | `curl` could not use it. |
| rest each closed port for 10 minutes | 28,000 ports then allow 47 tunnels a second, and the list must outlive the agent. Dask opened 3,758 in a minute on three hosts. |
| a random address in `127/8` for each | No state, but only unlikely: about 1 in 10,000 for a restart with 1,000 late dials and 30,000 new tunnels. |
| **the client waits for `accepted` with its own address** | It is a proof, whatever took the port. But each connector must remember it, and two of our three had not. A pool has no such event. |
| **an address that follows the clock** | It needs no state and no care from the client. |

The address is the number of tenths of a second since the boot, within `127.128.0.0/9`. The agent uses each port once at each address, and leaves out the tenth in which it started.
So no pair comes twice in 9.7 days. A reboot restarts the clock, but also ends every program that knew an address.

At first all agents of one machine, as under `dev`, had the same address. An independent tester with 1,000 ephemeral ports reached another agent's tunnel after 236 (EB5).
Each now starts from a checksum of its host's name, which makes that very unlikely, though not impossible.

Either of the two is enough for Dask, and we keep both.

## The cost

- A program that ignored the `host` of `listening`, and dialled `127.0.0.1`, is now refused. A proxy setting that exempts only `127.0.0.1` no longer exempts a tunnel.
- `forward` must get its address back after an agent's restart, so a request has a new field, `listen_host`. After a rollback the older agent refuses that, and `forward` ends with its error.
- An older `forward` with no `--listen` comes back at `127.0.0.1` after a newer agent's restart, and says so (EB2). The older reference named only a pool's port, and a client that took it at its word is refused (EB3).
  The tester who found both suggested old addresses for old callers. We kept the break: both fail visibly, and those are the callers that would otherwise lose rows.
- The first tunnel waits until the agent is up to 0.1 s old.

## What remains

- A port that the program chooses with `listen` is at the API's address, and means what its user makes it mean.
- An unrelated server that listens on all addresses can get a closed tunnel's port. No agent can prevent that while it is dead, so the guide still asks for the check of `accepted`.
- macOS has only `127.0.0.1`, so there that check is the only guard.
