# Raft hears of a write before it is durable

2027-01-09

Status: current

## The problem

A reviewer saw that `Node.route` hands the library its `MsgStorageAppendResp` at once. The library's contract asks for that only once the write is durable.

## Options

| option | verdict |
| --- | --- |
| Hold the response back with the others. | Not built. The library applies only entries that it has had this response for. So a leader could no longer apply what its followers have made durable, and one slow or hung disk would hold up every call. |
| **Keep it, and show that it is safe.** | Chosen. |

## Why it is safe

This is the argument of an independent reader, who had not written the code. It is for version 3.7.0 of the library.

On that response the library calls only `stableTo` and `appliedSnap`. It then reads the entries from its `Storage`, where `handleReady` has already put them, and may apply them.

- **No entry is lost.** Commits count `Match`, which only acknowledgements raise. All of those, the leader's own too, pass through `whenDurable`, which covers every earlier change, in order. So an applied entry is durable on a quorum, if not here.
- **There are no two leaders.** Votes, the candidate's own, and requests for votes wait too. A member that applies a change of members and forgets it has acknowledged nothing, and is an ordinary laggard. Every write holds the commit index, so a disk with a second change knows that the first is committed.
- **Nothing panics.** A snapshot can overtake the log on disk. `Disk.Compact` drops such a log, the next frame voids it, `load` raises the commit index and the term, and `rejoin` uses up that term's vote. A heartbeat's commit index never exceeds `Match`.
- **Nothing hangs.** Guards hear of unwritten entries, which only raises their horizon. If those vanish, `recover` takes the nearer one.

The reader saw one wait nearby, with another cause, and did not run it. The commit of a removal is saved after it takes effect. If all remaining members crash in between, `horizonFrom` waits for the removed one.

## What keeps it so

The argument rests on the library's internals, so read it again before raising the version in `go.mod`.
`TestNoVoteOrAcknowledgementLeavesBeforeItsWrite` in `internal/consensus` checks its premise.
