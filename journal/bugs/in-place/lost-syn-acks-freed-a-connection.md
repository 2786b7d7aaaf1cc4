# Lost SYN-ACKs freed a connection (GC2)

2027-01-09

**Found by.** An independent tester.

**How it showed.** After 2 s of loss, or under SYN cookies, a connection to a host's second address ran at Gbps over ports of 100 Mbps, unseen.

**Cause.** The server stopped [naming its host](a-hosts-other-address-ran-free.md), in case the path dropped that option.

**Fix.** It then sends both: a named copy, and the plain SYN-ACK behind it. The client takes the first that comes.

**Still open.** It runs free, unseen, if the path removes the option, or loses just the named copy.

**Tests.** `TestAHostsOtherAddressIsScheduledUnderSYNCookies`. `TestAHostsOtherAddressIsScheduledWithoutOption253` is expected to fail.
