# A coflow in place was complete, and its bytes were lost (T2)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A client wrote 50 kB and closed. Its server closed without reading, and the coflow was `complete`. A later version left such a coflow active until `abandon_after`, and still completed it after a reset or a reboot of the server's host.

**Cause.** A claim whose connection broke simply stopped holding its coflow. Nor could the receiver tell where a claim's bytes ended, so it could not tell a loss from a harmless reset.

**Fix.** Each flow's header now says where it lies among the claim's bytes, so the receiver knows the claim's last sequence number. It confirms only when its program has read that far, and reports a loss once it never can.
The kernel keeps a note of the loss until the coflow ends, in case the agent dies before it has told anyone.
The claiming host takes every other ending for a loss too. It confirms its own inbound flow last, so the other host never forgets a claim about which it may still be asked. If that host has no record, the bytes' fate is unknown, and the coflow fails.

**Cost.** A job that abandons a connection must seal with `accept_broken`; a release no longer serves. A server's agent that is away for a minute after a claim's end fails the coflow. The header and the notes have changed.

**Tests,** in `internal/agent/inplace`. `TestBytesThatWereNeverReadMakeNoCompleteCoflow`, and all of `losses_test.go`. Two tests had asserted the old endings, and now demand a failure: `TestClosingWithUnreadBytesIsNoAcknowledgement` and `TestAResetInMidTransferFailsItsCoflow`.
