# A reboot hid a claim that no leader had heard of (T51)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed, and its cause.** A coflow in place completed, although bytes were lost and their writer saw no error. The client's host rebooted with no record of a claim, which no leader had heard of. The server's agent took "its claim is over" for a good end.

**Fix.** A claim carries the identity of its judge's kernel. If that has changed, the server's host reports a loss. A claim also waits for the ledger, as a tunnel does.

**Cost.** See [the review that found it](more-losses-in-place.md).

**Test.** `TestTheServersHostSpeaksForAClaimThatItsMakerForgot`, in `internal/agent/inplace`.
