# A coordinator that crashes, and returns in the same boot

2027-01-08

Status: superseded by [the return of the wait](../bugs/log/a-crash-record-lost-entries.md)

Of three members, C is dead. B's process is killed, and its supervisor starts it again. A and B then waited for C or for an operator (C10), since B could not tell its disk from an old copy.
[The first look](../bugs/log/one-dead-and-one-crashed.md) demanded that a fix lose nothing even if any number of machines are rewound with their memory, and proved that none exists.
But no release has borne even one such machine. A process that is rewound while it runs does not restart, so no guard sees it. To A it looks like a process that was paused, and two of three must go on after a pause.

So the rule here is the promises': **a disk may be empty or old, and a machine's memory is current or lost.**

## Options

All but the last were weighed on paper.

| option | verdict |
| --- | --- |
| The boot's ID on the disk | A copy from the same boot has it too. |
| A record in memory of how far the disk has come | B may since have run on another machine, as a pod does, and then return to the first with an old disk that fits the record. |
| That, and any running member says that it has seen no later run | B returns through C while A is cut off, and commits. It then returns to the old record and disk through A. |
| A and B pledge for a few seconds to commit nothing with C | It needs no memory. But it delays each failover in which C returns as another fails, and misses restarts that outlast the pledge. |
| **The record names its witnesses beforehand** | Chosen. It needs no new message, and nothing new on the disk. |

## The rule

A running member keeps a file in `/dev/shm`, and refuses to if that is no tmpfs. The file has the term and the end of the log that are on the disk. It is replaced before any vote or acknowledgement leaves that rests on a write.
It also names the witnesses: the rest of a majority, from among the voters that were heard last. The member asks all voters once a second, and notes how many of its runs each has seen.

If the other proofs have failed for 250 ms, the next run goes on with its own disk, provided that:

1. the disk has the record's term, and its log passes through the record's position;
2. each witness is still the same process, and has the same members;
3. each has seen exactly one more run, which is this one;
4. at most a minute has passed on each witness's clock.

By 1 the disk has all that the recorded run promised. No later run has taken part, because each proof hears from at least one witness, whose count would then break 3. So the disk is current, and plain Raft is safe.
A member that stops gracefully empties its record, so a record and a shutdown notice never hold together.

## What it gives up

Each of these used to wait, and now loses entries. Each also needs A to have missed what B and C committed, C to be absent afterwards, and all of it to fit into the minute of rule 4.

- B's machine is rewound with its memory, and the process restarts. With no restart that history has always lost entries. The runbook now forbids such images.
- An operator starts a copy of B on another machine with `--trust-disk`, which asks nobody, and B then starts on its first machine too.

## What still waits (C140)

A reboot loses the record, and a crash of the witness its count. B then knows no more than a member whose disk was put back, and [must wait](why-recovery-is-safe.md#why-the-other-cases-must-wait).
The same goes if the witness is the member that dies, at about the moment of the crash or after it. A cannot stand in for it: that is the table's third row.
The minute is a choice. A longer one would cover slower restarts, and widen the two cases above.

## Evidence

Simulated, on the production core. 400 random schedules of 60 faults pass at each of four settings: three members and five, with all the earlier faults, and with crashes after which a member returns to an old disk, or to that disk and its record.
With witnesses that do not count runs, the 16th schedule commits two entries at one index, and so does the script for the table's second row.

The first draft failed when the witness crashed just after the other member's return. It had not yet asked the new run, since it asked only under a leader. It now asks a member as soon as it sees that restart.

On real processes, C10's test passes unchanged but for its mark, and the same crash with an old disk waits. Replacing the record takes 1.7 µs, once for each write of the log and at least every 25 ms (`go test ./internal/consensus/replica -bench CrashRecord`).

In one emulated run under load, c0 was dead for 27 s while the other two crashed four times in turn. The leader changed five times, no promise broke, and 99% of the small coflows completed within 1.3 s.
That was `bench run --scale 2500 --priority=false` of `workload peak --hosts 12 --length 8s --stretch 4`, with `--faults kill-member:0@3s+27s,kill-member:1@7s+1s,kill-member:2@12s+1s,kill-member:1@17s+1s,kill-member:2@22s+1s`.

## A second reader

A reader who wrote none of this scripted both histories that it gives up. Without records the members wait, and with them two lead one term (`TestAMemberWaitsAfterARunThatItsWitnessHasMissed`, simulated). They are now the limit C141.

The change was kept, as a judgement. Each history needs a fault that no promise names: memory that goes back, or an operator who skips the guard on a copy and then lets the original run. If the process pauses where it here restarts, 0.2.0 has no guard against either.
Undoing the change would let one crash keep a running majority from ending coflows, which a promise does forbid. Whoever counts an image with memory as an old disk should undo it, by leaving `MemoryDir` empty.

The reader's own schedules gave each member two machines and either disk, with crashes, graceful stops, pauses and changes of members. 154 of three members and 26 of five were safe.
That is weak evidence, since only 1 in 100 of them caught witnesses that do not count runs. The verdict rests on the argument above.
