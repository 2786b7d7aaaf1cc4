# Numbers outran the clock, and a restore on a new machine repeated them (D60)

2027-01-06

**Found by.** The author of [D37's fix](a-second-restore-repeated-numbers.md), by reading.

**How it showed.** After a restore, hosts and tenants were made until their numbers were a minute ahead of the clock. A second restore followed at once, on a machine with no note of them. The next host and tenant got numbers of the first round.

**Cause.** Two restores of one backup on new machines differ in nothing but the time. So no number is safe until the clock has passed it.

**Fix.** In a cluster that has lost history, the leader holds back a change that gives out such a number until the next second. The numbers then never get ahead of the clock.
It never waits for longer, so a clock that was set back keeps no host out. D37's note still covers numbers that are ahead for that reason.

The other ways are worse. A faster clock does not fit: a host's number has 31 bits, and at 200 a second the rest would last 75 days. A random start would often lie below the lost numbers, which agents would then take for new ones.
Wider numbers would change certificates, tickets and checkpoints.

**Cost.** After `restore`, `recover` or a formation anew, at most one host and one tenant can be made for each second that has passed since. If 2,000 hosts must all join again at once, that takes 33 minutes, and most calls of `join` time out, say why, and must be repeated.
Another change of the setup may wait a second or two behind them. Hosts that the registry still has are not affected, nor is a cluster that has never lost history. No format changes.

**Test.** `TestASecondRestoreOnANewMachineGivesNoNumberTwice` in `test/members`. It and D37's test used to make hosts until their numbers were a minute ahead, which now never happens.
This one now stops after six if the numbers are behind the clock, and otherwise goes on as before. D37's test starts from a note that is ten minutes ahead. Their checks are the same.

**Second fix.** On a machine whose clock was behind the backup's own numbers, the next ones were certain to be lost ones. A restore now takes a long and random step there, as coflows' IDs do. Each new host then waits for up to a second, until the clock has caught up, in three to six months.

**What is left.** The backup is from before an earlier restore, or its numbers are just behind the wrong clock, and that clock shows a second in which a lost number was given out. The restore's inputs are then the same as they were for the lost history.
We did not make every restore take the step, since that trades a certainty under right clocks for a chance. Asking the agents first is untried.

**Its tests.** `TestARestoreWhoseClockIsBehindItsBackupRepeatsNoNumber` in `internal/coordinator`, and the marked `TestARestoreWhoseClockShowsTheTimeOfALostOneRepeatsNoNumber`.

A step at every restore has since been [a built attempt](../../decisions/six-attempts-at-counts-and-numbers.md), and failed.

**Closed, 2027-01-09,** by [branches](../../decisions/no-clock-decides-an-identity.md). The marked test has gone with it.
