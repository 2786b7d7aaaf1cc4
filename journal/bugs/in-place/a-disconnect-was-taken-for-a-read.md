# A disconnect was taken for a read (T53)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed, and its cause.** A coflow in place completed, although bytes were lost and their writer saw no error. A reader disconnected its socket and then spliced from it. TCP moves its read pointer past what a disconnect discards.

**Fix.** Reads after a disconnect are ignored.

**Cost.** See [the review that found it](more-losses-in-place.md).

**Test.** `TestADisconnectIsNoAcknowledgement`, in `internal/agent/inplace`.
