# A commit in one fsync

2027-01-04, with additions on 2027-01-05

Status: current

*"The library" here is hashicorp/raft, which has since been [replaced](the-raft-library.md).*

A small shuffle waits for the log twice, to register and to complete, and each millisecond adds 0.3 to the slowdown of
10 MB. Earlier experiments put a commit at 3.0 ms with raft-boltdb and 2.0 ms with raft-wal.

## What the disk can do

Three writers at once, a write and an fdatasync each, medians of two rounds in µs (real, a virtual disk with ext4 and no
journal, machine nearly idle):

| the file is | 512 B | 4 KiB | 100 KB |
| --- | --- | --- | --- |
| appended to | 336, 347 | 459, 429 | 478, 531 |
| reserved with fallocate | 242, 237 | 356, 330 | 464, 447 |
| filled with zeros first | 204, 203 | 225, 196 | 439, 368 |
| the same, with O_DIRECT | 224, 221 | 193, 176 | 349, 292 |

Zeros beat fallocate because the first write to a reserved block still changes metadata. O_DIRECT gains little on small
writes and brings rules of alignment that differ by file system, so we left it. The floor for a commit is one such sync
and a round trip, about 0.3 ms.

## Why the library pays two

hashicorp/raft stores an entry on the leader, and only then sends it. Overlapping the two is allowed by Raft, but the
library counts the leader's copy as soon as its store returns, so a store that merely returned early would commit on one
disk of three.

We moved the waiting from the store to the transport. The store (`internal/consensus/wal`) changes memory at once, and one
goroutine writes all that has changed as one checksummed frame. Then:

- a follower holds its reply, and a voter its vote, until its own frame is synced;
- the leader's transport keeps a follower's acknowledgement from the library until either the leader's copy is on disk,
  or a majority has the entry on disk without the leader. The library needs such an acknowledgement to commit, so every
  commit is durable on a majority;
- a lone voter sends nothing, so there the store does wait.

`TestNothingCommitsUntilAMajorityHasItOnDisk` slows the disks one by one, and fails if either hold is taken out.

## Numbers

Three members in one process, loopback without TLS, real disk. The machine was shared and busy (load 24 to 27 on 32 cores).
Median / p99 in ms, for each of three alternating runs. The last row is
`go test -run - -bench Propose ./internal/consensus/replica`; the two libraries ran in a small program that did the same.

| store | 1 client, 100 B | 8 clients, 100 B | 1 client, 100 KB |
| --- | --- | --- | --- |
| raft-boltdb v2.3.1 | 1.18 / 2.1, 1.33 / 4.1, 1.53 / 8.5 | 2.91 / 4.8, 3.43 / 7.3, 4.42 / 12.9 | 2.80 / 5.6, 3.21 / 7.3, 6.78 / 16.6 |
| raft-wal v0.4.0 | 0.66 / 1.5, 0.70 / 1.6, 0.65 / 5.5 | 1.36 / 3.0, 1.17 / 2.7, 1.65 / 8.1 | 1.36 / 2.7, 1.45 / 2.9, 2.24 / 8.9 |
| ours, made to wait in series | 0.59 / 1.2, 0.73 / 1.6, 0.80 / 6.8 | 1.03 / 2.3, 1.17 / 2.7, 1.13 / 6.2 | 1.19 / 2.5, 1.32 / 2.7, 1.20 / 4.3 |
| **ours** | 0.39 / 0.9, 0.49 / 1.4, 0.36 / 1.6 | 0.77 / 1.7, 0.84 / 2.7, 0.75 / 3.4 | 0.95 / 2.5, 0.93 / 2.8, 0.87 / 2.8 |

Four other runs of ours, at a load of 30 to 35, had medians of 0.52 to 0.54 ms with one client.

We expected the store to be the gain. It is not: in series, ours is no faster than raft-wal for one client. The gain is the
overlap, which takes a store that knows what is written and what is not yet.

With 256 clients we first lost to raft-wal, 54,000 to 63,000 commits a second against 45,000 to 98,000. Once the library's
loop no longer waits for a disk, proposals no longer pile up in front of it, and it took them a few at a time. A buffered
queue (`BatchApplyCh`) gave 125,000 in one run.

## What came with it

- The library never sees a disk error. It would panic on failing to save a term, and lose track of its log on failing to
  append. A failed frame is written again, whole, until it succeeds. On tmpfs filled to the last byte, the leader handed
  over, members restarted while full, and all resumed when space came back.
- A leader with a slow disk delays nobody, because the followers alone can commit.
- Heartbeats need not bypass the library's main loop, a path on which they race with it.
- Frames are numbered, and one is begun only when the last is synced. So a bad frame with a good one after it is damage,
  not a torn write, and the member refuses to start.

## Reads

The library's `VerifyLeader` counts the answer to a heartbeat that left before the read began, so a leader that wakes from a
pause could serve a stale read. We use it only to prompt heartbeats, and count those sent after the call.
`TestConfirmIgnoresAnswersToEarlierHeartbeats` fails with the library's verdict. A check takes 0.07 to 0.09 ms at the
median, and touches no disk.
