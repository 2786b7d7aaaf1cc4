# Damage after a power cut passed for a torn write (U7)

2027-01-09

**Found by.** Its authors, who [left it](a-bad-sector-passed-for-a-torn-write.md) for its cost. An independent reader listed it again.

**How it showed.** A lone member acknowledged a registration and lost power. With the log's last sectors zeroed, `recover` succeeded, and the registration was gone.

**Cause.** Only the file `log/synced` tells a damaged end from a torn one, and the kernel could keep it unwritten for 30 s. A failure to write it was ignored.

**Fix.** A write of the log is done only once that mark is synced too. The two syncs cannot be one, since a mark that overtook its frame would make a torn write look like damage.
Writing each frame twice would need one sync, but a new format, and neighbouring sectors fail together.

**Cost.** A second `fdatasync` in each commit on a fast disk, and in all of a lone member's.

**Test.** `TestDamageAfterAPowerCutIsNotTakenForATornWrite` in `test/disks`.

**The first fix was undone** (`88242008`, `69dbfe18`). With flushes of 1.2 s, two syncs passed the 2 s after which a member counts its disk as failed. A registration took 2.5 s, and not 1.25, and a failover 15 to 35 s, and not 7.5 to 12.
`TestSlowDisksElectALeader` had passed once before the merge, and then failed 3 of 6 runs.

**The second** differs in four ways.

- The 2 s run for each sync. `TestAWriteThatAdvancesIsNotStalled` shows that.
- Only a frame with entries waits for the mark. A vote takes one sync, so elections keep their timing. A vote that damage takes is like one that an old disk lacks, which [the guard](../../decisions/why-recovery-is-safe.md) allows for. A lone member has served nobody in a term that has no entry.
- A start raises the mark to the last whole frame. A member that crashed between the two syncs could otherwise acknowledge that frame with no mark.
- A member with peers does not wait for the mark if the frame's sync took 250 ms or more. The only voter always waits.

We first tried the other three alone. With flushes of 1.2 s a failover then took 12 to 19 s. One of four runs of `TestSlowDisksElectALeader` failed, when busy cores caused an election within the 20 s of its first registration.
So with peers and a slow disk, a damaged end still counts as an old disk, which the promises allow in a minority.

**It caused VC5.** An independent tester deleted the mark, as the runbook allows, and ran `recover` as root. The new mark was root's, and the coordinator, which had ignored such a failure, now exited.
The mark is given to its directory's owner. `TestANewMarkBelongsToTheLogsOwner` shows that.
