# An agent answered a greeting before it dropped the old link (S30)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A test failed in about 3 runs of 100, with the race detector on overloaded cores: a restarted agent had finished greeting its peer, and the peer's link to its predecessor still stood.

**Cause.** The acceptor answered first, and dropped the link a moment later. No user could notice.

**Fix.** It drops the link before it answers. That costs nothing.

**Test.** `TestALinkIsDroppedWhenItsPeerGreetsAsANewIncarnation` in `internal/agent`, unchanged.
