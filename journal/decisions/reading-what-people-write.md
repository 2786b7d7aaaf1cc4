# Addresses, numbers and files as people write them

2027-01-08

Status: current

Trials in ordinary environments found input that was misread in silence, or refused for its spelling. `capacity = 10_000_000_000` became 80 Gbps. `sim` ignored a workload's `racks`.
Spark could not start on IPv6, since Java writes `[fd09:0:0:0:0:0:0:11]`. A changed ConfigMap never reached a node that had joined.

## Hosts

Package `machine` gives each IP address and DNS name one spelling. That alone cannot match `node1` with `node1.example.com`, so an agent also compares what both resolve to.
Resolving every listed host would cost 2,000 look-ups in a cluster of 2,000. It tries the hosts with the same first label first, which takes 2 (`TestAShortNameIsFoundWithoutLookingEveryHostUp`).
Matching by the first label alone would be free, but takes `node1.elsewhere` for `node1`.

Raft's rosters still hold addresses as text, since their logic must give the same answer on every member. `member add` takes the spelling that the roster or the configuration already has.

## Numbers

| input | options | choice |
| --- | --- | --- |
| a rate or duration with no unit | read as bits and seconds, or refuse | Refused. Old files meant bytes and nanoseconds, so a new reading would again be silent. |
| `--flows 010` | 8, as the flag library has it; 10; or refuse | Refused, for the same reason. Up to `07` the readings agree, and pass. |
| an unknown field in a workload | warn, or refuse | Refused. `job` and `history` are hints that change no result, and pass. So do racks whose uplinks cannot fill. |
| a repeated key | the last wins, or refuse | Refused in TOML, also if only the case differs, and in a workload's first line. A coflow's line is not checked, since that would parse every flow twice. |

## A changed ConfigMap

Replacing the node's file at each start would undo an operator's edits, such as one host's interfaces. Taking only missing keys would never change or remove one.
So `join` keeps a copy of the cluster's file, and applies just the keys that have changed since.

## Secrets in errors

Libraries quote the argument that they refuse, and that may be a token in the place of a path. Guarding each call would miss the next one, so the one place that prints a command's error hides whatever looks like a token, a ticket or a JWT.
