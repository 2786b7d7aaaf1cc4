# `forward` waited out an outage (QH4)

2027-01-09

**Found by.** An independent tester, who ran programs of 0.3.0.

**How it showed.** With no coordinator, a nameless `forward` opened no port, although its agent had a quota.

**Cause.** Registrations had become provisional only on request, and `forward` had no way to ask.

**Fix.** It asks if it has no name, as a block does. It prints the coflow's ID only after the seal is committed.

**Test.** `TestANamelessForwardStartsDuringAnOutage`.
