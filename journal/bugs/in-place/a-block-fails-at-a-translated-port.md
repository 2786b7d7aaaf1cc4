# A block fails at a translated port (U15)

2027-01-09

**Found by.** A reader who listed what the journal already knew.

**How it shows.** A block fails with "its addresses are translated on the way" if the server's host redirects the port. Nor can it reach a server in a pod.

**Cause.** The far agent looks for the socket by the addresses that the client sees. The block [cannot fall back on a tunnel](../../decisions/blocks-in-place.md), since the server may already have written to the first connection.

**Still open.** No fix was built. The far agent would have to ask the kernel's connection tracking for the real addresses.

**Test.** `TestABlockReachesAServerBehindATranslatedPort` is expected to fail.
