# One protocol number, and an upgrade that the operator finishes

2027-01-05

Status: superseded by [Nodes speak one protocol](nodes-speak-one-protocol.md)

Across a change of protocol a running transfer failed, and coordinators crossed only by a backup. The tree had five version numbers: 7 between agents, 4 between a
client and its agent, 1 between agents and coordinators, 2 between members and 3 for the registry's data. The first four were compared for equality. The registry
wrote its own newest number, so the first entry from an upgraded leader would have halted the other two members.

## How many numbers

| option | outcome |
| --- | --- |
| A range for each format. | Not built. `doctor` would have to compare five ranges, and an operator would learn nothing from them, since all change with one binary. |
| A set of named features. | Not built. It suits peers from many vendors. Here the sets would always be nested, which a number says more simply. |
| One number for everything, and a range in each build. | Chosen. It starts at 8, above all five, so no older build can mistake it for its own. |

Each binary frame names its protocol, in a byte that was spare between agents and held the version between client and agent. So a reader needs no state, and no
frame grew. An agent used to encode its first frames while the link was still being dialled. It now keeps them as messages, because the protocol is not known yet.

## When stored state changes

| option | outcome |
| --- | --- |
| As soon as every member runs the new release. | Not built. The way back would close with the last restart, before the release has seen a day's work. |
| When the operator says so, and every node agrees. | Chosen: `upgrade finish`. The entry that raises the protocol is itself written in the new one, so a member that was rolled back at that moment stops at it. |

The first plan asked only the members. But agents pass the directory to each other, and check its signature by encoding it again, so an old agent would drop a new
field and take the directory for a forgery. Hence the command also waits for the live agents, and the directory grows only after it.

A member finds its protocol by reading the first byte of its snapshot and of each entry, before it joins Raft. A number in `member.json` would have needed a write that is
ordered with the log's.

## Testing against a release that does not exist

An old commit would need Git history, which an archive lacks, and no commit before this one has the promise. A flag that makes the product pretend would test the pretence.
So the test builds the next release with `go build -overlay`. Its frames, entries and snapshots have extra bytes that today's code cannot parse, and its reports and leases an
extra field. The next release logs its first frame in each new format, since a negotiation that always picked the oldest protocol would otherwise pass.

Emulated, on 4 hosts and 3 members at 20 Mbps (`go test ./test/e2e -run RollingUpgrade -v`): through an upgrade, a roll-back, a second upgrade and its finish, with 24 restarts
and 4 s without coordinators, 583 coflows finished and 605 MB were checked byte by byte. All nine promises held, each with something to check.

The tests can fail. Each of three planted faults failed one of them: storing the newest protocol before the upgrade is finished, answering a client in the newest protocol,
and sending to a peer in the newest protocol.

## What this does not show

- The next release is made from the same tree, so it cannot catch a change that alters today's format by accident. Pinned samples do that, [below](#pinned-samples).
- Pinned BPF maps have only a rule. No test loads two builds of the programs.
- The Spark plugin and the Python package send their range, and the test sends the same header, but neither runs against a second build.

## Pinned samples

Gob and JSON use Go's field names, and several constants get their numbers from their order. So a rename for readability could have broken an upgrade with every test passing.
Each format now has a stored sample: its bytes, and the values that they stood for. Every later build must decode the same values.

Comparing a build's own encoding with stored bytes was the other option. Gob's bytes depend on the order in which a process meets its types, and every added field would
mean rewriting the file, which is how an accident gets accepted. Samples are only ever added. A value may turn up under a new Go name, so a harmless rename needs no edit.

Not pinned are the texts that receipts and directories are signed over, the packed acknowledgements inside an agent's file, and the agent's HTTP API, which its clients' tests cover.
