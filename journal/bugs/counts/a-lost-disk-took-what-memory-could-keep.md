# A lost disk took what memory could have kept (A73 and N30, in part)

2027-01-05

**Found by.** The outside audit.

**How it showed.** Both agents of a flow came back with empty or old disks before a leader had heard them. The coflow's count stayed short (N30), or it failed as abandoned although all had arrived (A73). For a flow within a host, one such fault was enough.

**Cause.** Only the file `acks` had the marks and acknowledgements. An independent reader saw that the machine had not rebooted in most such runs, and that the ledger had lived through them.

**Fix.** Each record of the file is first appended to a copy beside the ledger, and a new agent merges the two. Whatever either says stays true, so the copy need not be whole.
Its path and checksums name the host, and its entries the life. Its header names the authorities, since a cluster that is removed and made again under the same names leaves its memory behind.
It is bounded, and gives way when its file system runs short, since the ledger matters more.

**What is left.** Both hosts reboot as well, or [have no copy just then](../../decisions/limits-of-the-promises.md#byte-counts-after-crashes). One goroutine writes both, so a disk that hangs stops the copy too.
The simulator's lost disk still takes the memory along, and the audits' excuses are as wide as before.

**Cost.** One more write for each append, with no sync. Usually up to 256 KB of memory, and at most about 12 MB. Earlier releases ignore the copy.

**Tests.** `TestACountSurvivesTwoLostDisks` and `TestASuccessSurvivesTwoLostDisks` in `test/blackbox`, and `TestACountSurvivesItsDisksPowerCut` in `test/disks`.
In `agent`, `TestWhichCopiesOfAcknowledgementsAnAgentTakes`, `TestTheCopyOfAcknowledgementsIsBounded` and `TestTheCopyOfAcknowledgementsLeavesRoomForTheLedger`.
