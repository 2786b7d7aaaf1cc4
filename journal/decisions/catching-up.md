# An agent catches up before it acts

2027-01-05

Status: current

## The problem

Lower a host's capacity, lose the coordinators, and restart its agent with an empty or old data directory. It went by its
configuration file. On real processes (three hosts at 20 Mbps, one lowered to 1 Mbps) that port ran at **390%** of its capacity.
The floor did not help, being a part of the wrong capacity. The same agent had also forgotten which hosts had joined, moved or been revoked.

## Options

| | |
| --- | --- |
| Wait for a lease | Safe, but flows must go on without coordinators. |
| Start at a tiny rate | No rate is below every capacity that an operator may set, and a tenant's share would break. |
| Peers say the capacity in their credit | That costs every message, and comes after the first grant. |
| Peers say it when a link opens | The flow's own peer may be just as stale, and hosts and revocations stay forgotten. |
| **Version the directory, and fetch it from anyone** | Chosen. |

Only the last was built. The directory now holds the settings, each host's capacity, and the epoch and revision of the setup. A lease names its revision too.

- Every member tells its agents its version. An agent with no leader fetches the pages that differ from a follower that is ahead.
- Two agents compare versions in every handshake, and the one that is behind and has no lease is sent the other's directory.
- A starting agent calls on the 16 hosts after its own, and hears no client until it has a lease, or all those and the members have answered or refused, or 0.7 s have passed.
  Once a majority of the members has answered, [the silent ones get 0.1 s](../bugs/scheduling/a-silent-member-held-up-a-restarted-agent.md). Once a peer has, all who are silent get 0.15 s.

All three cases of `TestAnAgentWithAnOldOrEmptyDiskKeepsToTheNewestCapacity` (an empty disk; an old one beside a stale peer; only a follower knows) ran at 390 to 392% before, and keep within the capacity now.

## Two things that were not in the first plan

A member need not have caught up to be asked. It applies only what is committed, so what it says is old at worst, and an old version is ignored.

A directory says where data goes, so taking a peer's word would let one broken-into host redirect the others. Coordinators therefore sign it.
The signature is deterministic, since otherwise each new leader would send every agent a new first page.

## What is left

If nobody within reach knows of the change, the agent cannot either. It goes by what it has until the next handshake or member tells it more.
