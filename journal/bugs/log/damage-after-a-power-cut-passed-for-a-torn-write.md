# Damage after a power cut passed for a torn write (U7)

2027-01-09

**Found by.** Its authors, who [left it](a-bad-sector-passed-for-a-torn-write.md) for its cost. An independent reader listed it again.

**How it showed.** A lone member acknowledged a registration and lost power. With the log's last sectors zeroed, `recover` succeeded, and the registration was gone.

**Cause.** Only the file `log/synced` tells a damaged end from a torn one, and the kernel could keep it unwritten for 30 s. A failure to write it was ignored.

**Fix.** A write of the log is done only once that mark is synced too. The two syncs cannot be one, since a mark that overtook its frame would make a torn write look like damage.
Writing each frame twice would need one sync, but a new format, and neighbouring sectors fail together.

**Cost.** A second `fdatasync` in each commit.

**Test.** `TestDamageAfterAPowerCutIsNotTakenForATornWrite` in `test/disks`.

**Undone, and open again.** With flushes of 1.2 s, two syncs passed the 2 s after which a member counts its disk as failed. A registration took 2.5 s, and not 1.25, and a failover 15 to 35 s, and not 7.5 to 12.
`TestSlowDisksElectALeader` had passed once before the merge, and then failed 3 of 6 runs. That takes one ordinary fault, and U7 takes two and the loss of the other members. The test is now marked.
Commit `88242008` has the fix. It needs that bound to run for each sync, and the elections' allowance for slow disks to be looked at again.
