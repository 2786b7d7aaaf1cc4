# A second restore repeated numbers (D37)

2027-01-06

**Found by.** A tester of the operator's tools.

**How it showed.** After a restore, 40 hosts joined and 40 tenants were made. A second restore followed within 40 s. The next host and tenant got numbers of the first round, so an undone tenant's standing ticket opened tunnels as the new one.

**Cause.** After a restore, numbers go on from the clock's seconds. Joins outrun that.

**Fix.** While the numbers are ahead of the clock, each member notes them in the file `numbers` beside its credentials, or in its data directory if that cannot be written. The leader does so before it answers.
A leader whose registry is behind its note first records the highest lost host and tenant as removed. That covers `restore`, `recover`, an old disk and a cluster that forms anew, and needs no new format in the log.

**Cost.** One more synced file for each new host or tenant, only while the numbers are ahead of the clock.

**What was left.** A machine without the note had only the clock. That was [D60](numbers-outran-the-clock.md).

**Test.** `TestASecondRestoreGivesNoNumberTwice` in `test/members`.
