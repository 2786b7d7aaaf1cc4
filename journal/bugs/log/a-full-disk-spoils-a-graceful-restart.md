# A full disk spoils a graceful restart (RA5)

2027-01-09

**Found by.** An independent tester.

**How it shows.** With one of three members dead, another is stopped to free its disk. It then waits for the dead one.

**Cause,** by reading. A member that cannot write gives no shutdown notice, so its stop counts as a crash.

**Still open;** no fix has been tried. Any safe fix of [C10](one-dead-and-one-crashed.md) would close it. The same tester showed two more ways to C10, as RA3 and RA4.

**Test.** `TestAMemberThatCannotWriteRestartsGracefullyInABareMajority` is expected to fail.
