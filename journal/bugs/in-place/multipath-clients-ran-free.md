# Multipath clients ran free (U25)

2027-01-09

**Found by.** A second reader of the known limits.

**How it showed.** Any tenant could go around the schedule on a listed port by asking for Multipath TCP. Each such connection was counted.

**Cause.** It [cannot be held](../../decisions/what-cannot-be-held.md), and we had chosen to leave it alone.

**Fix.** The client's kernel blanks the offer in a SYN to a listed port of a known host, so both ends fall back to plain TCP. A released or observing host does not.

**Still open.** Multipath to a pod or a host's other address, TCP-MD5 and translated addresses run free. They are counted and fail `doctor`. Only resetting them would stop that, which was not built.

**Tests.** `TestAMultipathClientOfAListedPortIsScheduled`. `TestASignedConnectionToAListedPortIsScheduled` is expected to fail.
