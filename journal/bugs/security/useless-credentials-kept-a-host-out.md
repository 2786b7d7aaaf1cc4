# A host with useless credentials could not join again (D5)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** After a missed replacement of the authority, `join` said that the host had joined already. With an expired certificate, or files torn by a power cut, it failed every time.

**Cause.** `join` took any `node.pem` for membership, unless a leader refused it.

**Fix.** It also joins anew if the credentials cannot be used, or if a coordinator that `--ca` vouches for is signed by an authority that the host lacks. It writes each file whole, and the certificate last.

**Cost.** None.

**Tests.** `TestAHostWithUselessCredentialsCanJoinAgain` and `TestPowerCutsDuringAnOperatorsCommand` in `test/disks`.
