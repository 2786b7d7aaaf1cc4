# Why a coordinator that returns is safe, and when it must wait

2027-01-08

Status: current

Raft assumes that a member remembers its votes and the entries that it has acknowledged. A coordinator that starts cannot tell whether its disk is current, empty or an old copy.
So it takes no part until the other members can prove how far it may have come. [The runbook](../../docs/runbook.md#why-a-restarted-member-waits) lists the cases, and this entry has the argument.

A member is **running** if it has taken part since before the trouble, **absent** if it is down or cut off, and **returning** if it has just started.

## Why this is safe

Raft is safe if every member follows two rules. It votes at most once in a term, and never returns to an earlier term. Its log is at least as up to date as any entry that it has acknowledged.

A returning member therefore looks for a **horizon**: a term and a log position that bound every vote and acknowledgement of its own on which others may still rely.
Once it has a horizon, it copies a log that reaches that position, adopts that term, and marks its vote in that term as used. It saves all of this, and only then starts Raft.

There are four ways to prove a horizon.

**1. Every other member answers.** A vote matters only to its candidate, which saved the term before it asked. An acknowledgement matters only to the leader and to the majority that committed the entry.
If all of those have answered, the highest term and the newest log among the answers are a horizon.

The answers count only if no member restarted while they were collected. Otherwise a leader could commit an entry with the old acknowledgement, restart, and forget the entry too.

**2. Enough running members answer, including the leader.** If the absent and returning members together are a minority, every majority that the returning member belonged to has a running member too.
The leader's log covers every acknowledgement that the leader still counts.

An absent candidate could still hold a forgotten vote. Candidates count a vote for only 1 s after the request that it answers, and ask again if disks are slow. So the returning member waits 1.125 s before it asks. This assumes that the clocks' speeds differ by less than 10%.

**3. The other members repeat its shutdown notice.** When only a bare majority runs, a member that stops gracefully first stops voting and acknowledging. It then tells the other running members its term and the end of its log. A leader leaves out the entries of its term that it has not committed.
That notice is exactly its horizon, provided that the member has not taken part since. Four rules ensure this:

- The other members keep the notice in memory, where no disk can roll it back, and repeat it only to the first restart that asks.
- All of them must repeat it. Proofs 1 and 2 each ask at least one of them, so a restart that used those proofs has used up the notice too.
- A change of membership needs at least one of them, and cancels the notice.
- `--trust-disk` needs no proof, so it waits until one of them answers or the notice has expired by the wall clock.

**4. Another member repeats its pledge.** Of three members, two may have [pledged to each other](a-pledge-between-two.md) to ignore the third.

## When the cluster has grown

The proofs ask the voters that the newest log names. But a cluster may have grown since an old disk was copied, so far that a majority of those voters is now a minority.
A member that was once alone would ask nobody. So two things that are not in the data directory count too.

- **The configuration.** If a majority of the log's voters are returning, and they are one member or a minority of those configured, every other configured member must answer as well.
  For that reason a lone member refuses to add one that its own file does not list. Only the first start after `recover` or `restore` is exempt.
- **`roster.json`,** beside the credentials. A member writes the voters there before it saves a change of them. If that file is newer than every log, its voters are asked too.
  It also names the members that were removed, so a cluster that has shrunk waits for none of them. If the credentials' directory cannot be written, the file is in the data directory.

One case has no proof: a machine that is rolled back *whole*, with both files, to a time when it rightly ran alone. It is then the same, bit for bit, as one that must start.
So it is made harmless: [a cluster of one grows only on new ports](growing-from-one.md), and no client or agent of the grown cluster calls the old ones.
A lone member listens for 250 ms before it starts, and stops when a member of the grown cluster reaches it. It then leaves a file `disowned` in its data directory, and does not start again on that log. Other members never copy its log, even before it knows.

## When a member has moved

A member changes its address by being removed and added again, so no two processes ever hold its vote. Another process with its name may still run, at the old address or at one that has not been added yet.
Its answers count in no proof, and it copies no log, unless its own disk lists it at the same address as the newest log does.
A copy of the member's disk would pass that test, and no disk shows whether it was moved, or copied from a member that ran on.
So an answer must also come from the address in the newest log, whatever the configurations say, or from a process that leads or that a leader calls.
Until `member add` has recorded its new address, a moved member therefore counts as absent. If the others must hear from it, give them that address in their configurations, start it with `--trust-disk`, and they take its answer.

## Disks of different lives

Members that all start with empty directories form the cluster anew, which begins another **life**. A disk of the earlier life may come back later, and nothing tells which life is wanted: the new one may be an accident.
So each log names its life, and logs of different lives are never compared, merged or copied.

- To one life, a member of another counts as one with an empty disk. While that other life is in service, or could go on with a roster that leaves the asker out, as after a restore, the member counts as absent.
- A returning member that hears of two lives takes part only if a majority of its life's voters hold that life, and outnumber those of the other, including its voters that are silent. An empty member copies only such a life.
- A member whose log holds nothing, and that has never voted, goes on as one with an empty disk when another life's leader calls it. A kill while the cluster first forms can leave such a log.
- Any other member waits, and changes nothing on its disk. It says which members hold which life, and [an operator chooses](../../docs/runbook.md#members-hold-different-lives).

## Why the other cases must wait

Take five members after a power cut, with E dead. A, B, C and D have the same log. Two histories fit those disks.

1. Nothing else happened, and it is safe to go on.
2. C and D failed first. A, B and E committed more entries, as a majority may. Then A and B were restored from copies made when C and D failed.

The four disks are identical in both histories. In the second, going on would lose acknowledged entries, although only a minority of the disks is old. A mark of a clean shutdown does not help, because an old copy can carry one too.

With three members, suppose that B crashes while C is absent, before it has pledged. A cannot know whether B and C elected a leader without it, just before B's disk was rolled back.

Nothing that A and B keep, on disk or in memory, settles that, even if only B's process has crashed. Take an image of both machines at that moment, with their memory and clocks. Let B restart and C return, and commit more entries.
Then let C be absent again, and rewind both machines to the images. They cannot tell this from the first time. Waiting loses nothing, since C has those entries, and going on would lose them.
No promise covers two rewound machines, so after a quick restart this wait is a choice of safety. [The journal](../bugs/log/one-dead-and-one-crashed.md) has what was tried.

Only an operator who knows that the disks are current can settle these cases, and `--trust-disk` is how to say so.
If that word is wrong, or a lone member's disk is put back unnoticed, a coflow that had failed may be active again, and complete. After `restore` or `recover` it cannot. So use those when in doubt.

## How this is tested

The tests in [internal/consensus](../../internal/consensus/recovery_test.go) run the production code in virtual time. They commit an entry on a bare majority, and then try every mix of running, absent, wiped and rolled-back members.
Each mix must recover or wait as the table says, and must lose nothing. Other tests draw random schedules of faults, and plant bugs in the proofs to show that the checks can fail.

`shufflefair torture` and `sim` run the same code under the whole scheduler, and fail if two members ever commit different entries.
