# OC12: `join` asked only a host's old coordinators

2027-01-09

**Found by.** An independent tester.

**How it showed.** After a restore at new addresses, `join` said "had joined already" of a host that the backup lacked.

**Cause.** It asked the addresses in the host's own file, and goes on if nobody answers.

**Fix.** It also asks those of `--coordinators` or `--config`. The host's own authority must vouch for them.

**Test.** `TestAHostAsksTheGivenCoordinatorsWhetherItStillBelongs` in `cli`.
