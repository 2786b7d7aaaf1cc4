# Caps at the floor

2027-01-10

Status: current, but for the one shared cap, which [a bucket for each cap](#a-bucket-for-each-cap) has replaced.

Figures are emulated, on ports of 80 Mbps and shared cores. Each is one run.

## The problem

[A check from outside](../measurements/caps-minimums-and-early-answers-from-outside.md#breaches) found two faults. While a peer's agent was down, a tenant got 1.96 times its cap, since the kernel paid the floor and the gate granted a whole cap beside it (OU5).
And one tenant's cap of 12% held all tenants of a dead agent's host to 11% together (OU7).

## Options

| option | verdict |
| --- | --- |
| The agent divides a cap among its tenant's connections, and writes each one's part into its slot. | Not built. Idle connections would keep their parts, and nobody could divide it anew once the agent is dead. |
| A bucket in the kernel for each tenant and department | Not built. A connection that opens while its agent is down has no tenant, so it would have to pay every bucket. Each bucket also needs its own count of hungry lanes, or the first in each sweep takes all. |
| **One more port within each port, for all lanes that may have a cap** | **Chosen.** It costs a bit in each slot, and the tally and the sharing exist already. |

## The rule

- The agent marks each connection whose tenant has no cap. All others share the lowest cap of a tenant with flows there, and the marked ones share what those leave of the floor.
- A living agent charges a tenant's caps with what its connections have moved at the floor, in each sweep.
- If the gate wants that cap too, the floor gets half of it. Otherwise it would take all, and the tenant's healthy flows would live on probes.
- The gate grants nothing to a capped lane that is left to the floor.

| | before | now |
| --- | --- | --- |
| a tenant with one connection to a dead agent's host and one to another, in caps | 1.84 | 1.0, of which the first has 0.47 |
| one flow of another tenant on a dead agent's host, beside a cap of 10% | under 10% | 17.7% in its first second |

## What went wrong on the way

The first version lacked the last rule. A flow towards a dead agent lives on, and its gate went on granting it what the other kernel had paid credit for. Those bytes were charged twice, so the floor's connection had 0.7 of the cap and the healthy one 0.04.

With the cap's tally inside `pay_floor`, that function's stack rose from 176 to 200 bytes, and Linux 6.1 refused the programs. The share and the room now come from two functions beside it. The verifier does 4% to 9% more steps than before.

## What is left

Two tenants with caps share the lower one at the floor. Two cores that pay at once can each take the cap's last bytes of a window.

**Tests.** `caps_test.go` in `agent/inplace`.

## A bucket for each cap

[An idle tenant had lost its cap](../bugs/in-place/an-idle-tenant-lost-its-cap.md), because the kernel was given the lowest cap of recent flows. Taking the lowest in the settings mended that, and was landed first.
But then one idle tenant with a cap of 1% held every new connection of a dead agent's host to 1%, and every other capped tenant too. With 40 tenants that is the usual case (XF1).

The second option above had been refused because a new connection has no tenant. It can have one: the kernel already notes its user and cgroup, and the agent's rules are three small tables.

- The agent leaves in pinned maps each tenant's caps, and the tenant of each listed user, found cgroup and known pod. It compares them once a second, and at once after a change of the settings.
- A lane pays the bucket of its team and that of its department. External connections pay the same buckets.
- A cgroup that is newer than the last search, or a pod that Kubernetes has not named, counts as the tenant with the lowest cap. It could be that tenant's.
- A lane whose cap's share is below its port's share counts apart, and the other lanes divide what those have not been paid. An equal split among all would let 100 lanes under a tiny cap starve one under a large cap.

The new maps are no part of the layout's name, and three fields have new uses under their first names, so an agent takes over the connections of 0.4.0. `TestTheLayoutIsThatOfTheLastRelease` pins that.

**Cost.** A packet at the floor makes up to four more look-ups of a tenant, which fail at once if it has no cap. A new connection makes three. Nothing changes for a connection whose agents both live.

**Tests.** `TestANewConnectionAtTheFloorKeepsToItsOwnTenantsCap` in `agent/inplace`, and `TestACapLowersNoOtherTenantsFloor` in its package `external`.
