# GA1: A token that was too long was tried for ever

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** A token of 17 KB got `no_coordinator`. After 128 such tokens the idle agent sent the leader 12 MB/s, and no other tenant got a quota there.

**Cause.** The coordinator answered with a bare status 431, which a client takes for no answer.

**Fix.** That answer is now an error that names the cause.

**Test.** `TestATokenThatIsTooLongIsRefused` in `homes`.
