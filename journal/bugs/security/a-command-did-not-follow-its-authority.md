# A running command did not follow `ca.pem` (D9)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A `wait` that began before a replacement of the authority failed at its next connection.

**Cause.** Commands read `ca.pem` once.

**Fix.** They read it at each new connection.

**Cost.** None.

**Tests.** `TestARunningCommandOutlivesSignWith` in `test/disks`.
