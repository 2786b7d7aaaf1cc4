# Members that return with an empty or old disk

2027-01-04, with additions on 2027-01-05

Status: current

*"The library" here is hashicorp/raft, which has since been [replaced](the-raft-library.md).*

Raft assumes that a member remembers what it promised. Let an entry be committed on A and B, wipe B, and cut off A: B and C
elect a leader that never saw it. `TestForgetfulMemberLosesAnEntryUnlessGuarded` does this with three members and five, and
with an empty disk and an old one. It checks that the entry is lost without the guard, and kept with it.

An old disk looks healthy from the inside, so the guard must run at every start. We considered a witness outside the data
directory, which would let a mere restart skip it; but that only moves the question to another disk, or fails at a reboot,
which is when it is needed.

## One idea instead of three rules

Earlier experiments had a set of rules for three members. We looked for the reason behind them, to carry it to five: a
member that cannot remember its promises asks for a bound on them, and keeps that. The bound is the highest term and the
newest log among enough of the others. The member treats its vote in that term as spent, and until its own log is as new,
it does not stand, and backs only a log that new. Spending the vote is one made-up request to the library, from a candidate
that does not exist; after it the library itself turns away older leaders and candidates.

After a power loss all members ask each other at once. Whoever has the newest log has caught up by definition, and the others
can back only such a member, so no special case is needed. A new cluster is the case in which everyone answers and nobody has
a log. That is also why an empty machine cannot found a second one.

## Who is enough

With three members, both others. With five, we first thought that any three others would do, since they meet every majority.
Working through the library's code showed three holes:

1. One of the three may have forgotten too. So members that have not caught up do not count, unless everyone answers.
2. The leader never lowers a follower's match index. If only the leader and the forgetful member had an entry, one more copy
   commits it, on two disks of five. So the leader must be among those who answer, which puts the entry inside the bound.
3. The silent member may be a candidate that holds the forgotten vote, in a term that nobody else has heard of. The textbook
   cure is to attach everyone's incarnation numbers to every vote. We chose time: a candidate counts votes for 1 s by its
   monotonic clock, and a member that cannot reach everyone waits 1.125 s before it asks. This assumes that clocks run within
   about 10% of each other's speed, and applies only when there are more than three members and one is away.

The price stays: of three members, one down and one restarted means no leader. From the outside that looks exactly like the
case above. `--trust-disk` is the operator's way out, and five members avoid it, so the guide recommends five.

## Catching up quickly

The library backs off to 10 s from a member that was away. Our transport repeats the request itself every 20 ms, so the library
sees no failure. A killed leader was a full member again 57 ms after its restart began at the median, and 77 ms at worst (real
processes, 30 kills, a nearly empty registry, busy machine).

## What the random test found

`TestRandomFaults` runs whole members on real files, over pipes and in virtual time, through 60 overlapping crashes, power losses,
wipes, rewinds, one-way cuts, delays and slow or full disks. With the guard off for old disks, at least 4 of 30 schedules fail.
It found two faults that we had not foreseen, or had argued away:

- **A repeated request could empty a follower's log.** After installing a snapshot, the library cannot check a second copy of
  the request that follows it, and rejects it. The leader then sends the snapshot again, and installing it drops entries that
  were acknowledged; the follower then rejects everything for ever. We had seen half of this in the source, and believed that
  keeping enough entries after compaction avoided it. `follow.go` has the cure, and `follow_test.go` the reproducers.
- **The library's leadership transfer can hang for good** if replication to the heir is stuck, and its flag then refuses every
  entry in all later terms (three members, seed 132). `transfer.go` does without it.

Since then, 400 schedules at each size have passed (`go test -run RandomFaults ./internal/consensus/replica -seeds 400`). A seed fixes
the faults but not the library's timers, so a failure may not repeat.

## Starting again from less

After a restore, nobody can be asked how far the lost cluster had come. Adding a large constant to the backup's counters fails
on the second restore of the same backup. So the epoch, the term, the log's index and the next coflow ID all come from the
wall clock, in steps that no cluster can outrun. The new log is then newer than any old one, so the guard by itself keeps
restarted old members from electing each other, and they can be added back without being wiped.
