# A member could not catch up with a large registry (C115, D161)

2027-01-06

**Found by.** C115: a tester of the core. D161: a tester of its fix.

**How it showed.** With 200,000 retained coflows, a member with an empty disk had received nothing after 45 s. With 400,000, its tries also cost the leader its term.

**Cause.** A link's time-out of 0.5 s runs from the moment that it connects. Its hello stayed in the buffer until the first message had been encoded, and a copy of the whole log takes longer than that. So the sender hung up on itself, at each try.
It also did so in mid-copy, while the reader paused to make room for hundreds of MB, and it encoded a further copy for each repeated request (D161).

**Fix.** The hello is sent at once. The time-out then runs only while bytes are under way, and is a second longer for each 16 MB of the message. A link holds one copy at a time.

**What is left.** With 400,000 coflows a member now catches up in 8 to 13 s, where it took 44 to 66 s or never did. But the leader still lost its term in 3 of 5 such rounds, on cores that all members shared. That is T272, found by a tester of this fix.

**T272.** Gob built the whole copy in one buffer. Go cannot interrupt a copy of memory, so a garbage collection that began during one stopped every goroutine until its end, heartbeats included.
Payloads now follow the envelope, straight from where they lie, and a snapshot is saved by copies of 1 MB. With 400 MB and frequent collections, the process's longest pause went from 291, 317 and 318 ms to 4, 3 and 7 (real: `go test ./internal/consensus/replica -run NONE -bench SendingALargeCopy`).
An election takes 250 ms of silence. The tester's rounds with 400,000 coflows were not repeated.

**Cost.** One more write for each connection between members. A link that breaks during a large copy is noticed later.

**Test.** `TestALinkSaysHelloBeforeItEncodesAMessage`, `TestALinkWaitsLongerForTheReaderOfALargeMessage` and `TestALinkHoldsOneCopyAtATime` in `internal/consensus/replica`.
