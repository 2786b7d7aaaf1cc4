# One rule for completion

2027-01-08

Status: superseded by [only the job's word](only-the-jobs-word.md)

## The problem

A seal lists a coflow's streams, but not its connections. To call such a coflow complete, the leader tried to prove that no connection had
lost a byte, including those that nobody had heard of, through kills, reboots and restores. It had only two answers, `complete` and `failed`,
so each gap in the proof was either a wrong answer or a sound coflow that failed.

Each repair needed another. Tallies of connections had to outlive their agent, so they got a ledger. The ledger might be younger than the coflow,
so it got an age, by the members' clocks and the order of IDs. A dead agent's sockets might hold unread orders, so a second process outlived it to look.
The known issues went 27, 25, 60, 59. At e726fda about 6,000 lines served the proof, and ten known issues were still a false `complete`.
Spark gained nothing from it: its seals accepted broken connections, and so completed even after a failed stage.

## The options

None but the chosen one was built, so the others' sizes are estimates from reading the code.

| option | gain | cost |
| --- | --- | --- |
| Go on case by case | no change for users | It had stopped converging. Two of the ten cases needed a clock or a disk to prove that it was current, which neither can. |
| Numbered connections only: the seal lists them, and any other seal ends unverified | about 5,000 lines fewer, and no race between a seal and a connection | `seal --tunnels`, `forward` and shared names would never give `complete`, and a known loss would no longer fail a coflow. |
| Each host commits its name to a coflow before it carries a connection | the seal asks exactly the right hosts | A commit on each host's first connection, and no tunnel without a coordinator. |
| **Tallies only in memory, and a third ending** | keeps `complete` and `failed` wherever no fault occurred | A restart of an entrance leaves its coflows unverified. The leader must still poll hosts, and seals still wait for pools' orders. |

## The rule

`verdict.Decide` is a pure function, and ends streams and connections alike. Each host that may have had a connection is pending, clean, lost or unknown.

1. `accept_broken` turns lost into unknown. `received` turns unknown into clean, and ends the wait for a silent host.
2. Any loss fails the coflow. Otherwise it waits for missing flows and answers. Then any unknown leaves it `unverified`. What is left is `complete`.

A host's answer is a report that was made after the seal, follows no lost report, and shows nothing open. It is clean only if that agent has run since before the
coflow had a ticket. The log's order shows that without a clock: the log numbers each start of an agent and each removal of a host, and a coflow keeps the number
that had been reached when it got its ticket. That costs one entry for each start. A late report of a dead agent can only raise a number, which errs towards `unverified`.

A job that registers as soon as its agents look ready must come behind their starts. We first meant to hold back the first lease until the start had committed. A stalled log would then
have kept a restarted agent at the floor. It is enough to *propose* the start before anything shows the agent, since starts go ahead of registrations.
That alone failed 8 of 8 restarts in a test: `status` showed a host as live for a second after its agent's death. It now does so only while that agent's own connection is open.

With a `caller`, `received` covers only the entrances that this caller alone has registered. Nothing on a host tells two callers' connections apart.

Exits are asked less. An entrance sees both acknowledgements of a connection, so an exit that the seal does not name is awaited only while it has flows open, and may restart.

## The agent's side

An agent now says one of three things of a connection: it was read to its end, bytes were lost, or it cannot tell. That doubt replaced the survivor, the scout that read ahead in
pools' orders, write traps, the count of SYNs and the two ends' accounts. Resets at both ends, the read probe, the owner check and the refusal of a second dial stay.
A smaller look ahead [has since returned](../measurements/the-tests-that-changed-since-0.2.0.md#restored), so that one tenant's pool does not delay another's seal.

A cut or a dead peer is a doubt. Our first version called it a loss if bytes lay unread in the server's or the client's socket, but Linux lets a program read those after a reset, and the outside audit saw both do so.

Claims in place outlive their agent in the kernel's notes, so a successor still waits for them and still reports their losses. It cannot give `complete`, since its predecessor may also have had a tunnel.

## What the rule did not settle by itself

- **D121.** A restore revives a coflow that had failed, and a seal of flows alone asks no host. Agents now keep their last 1,024 losses, and repeat them in a new epoch.
- **D70.** A host that was replaced while cut off still took connections, and no seal asked it. A ticket now says how many hosts are gone. An agent that knows of fewer
  waits two seconds for its directory, and then refuses. So a cut-off member also refuses tickets that were signed after another host's removal.
- **D128.** A move with a ticket that cannot be verified may be honest. It raises a doubt, and the leader takes that only if the coflow belongs to a tenant that the pool has proved to be.
- **K61** stays a limit. A seal of flows alone is the job's list. A connection outside it is reset at both ends and its owner is told, and it fails the coflow if the leader has heard of it in time.
  Closing that race needs a commit on the connection's path, or a wait for every dead bystander, or tickets that forbid connections, which breaks documented use. It has [since been closed](no-switch-for-a-right-answer.md) by the first, for plain tickets only.

A seal that names no hosts asks all of them. Any restart, join or removal during its coflow's life then leaves it unverified, where a reboot used to fail it. Naming the hosts avoids that.

A coflow that was open in a log of protocol 11 has the number 0, which no agent precedes. Its recorded losses still fail it, and its hosts' old answers are dropped.

## Size

Lines of Go source, without tests and generated code, by `git show --numstat`:

| commit | | added | removed |
| --- | --- | --- | --- |
| 5bef3d28 | the agent's side | 620 | 2,703 |
| 02460686 | the leader, the log and the host's core | 1,229 | 1,974 |
| 6a4c306a | D70 and D128 | 231 | 32 |
| b13351dd | claims, the audit and metrics | 58 | 41 |

That is 2,612 fewer, and we had expected 3,500. Two things that looked needless stayed. The members' clock readings also keep a jump of the wall clock from expiring tickets and queued coflows.
The list of removed hosts lets a seal name a host that has just left, while a misspelt name is still refused.
