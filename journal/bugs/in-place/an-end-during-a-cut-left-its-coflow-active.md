# An end during a cut left its coflow active (T54)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed, and its cause.** A writer's socket ended during a cut, so its bytes and its reset were lost. The coflow stayed active until the reader's keep-alive, or `abandon_after`.

**Fix.** Bytes that have not come 2 s after their flow's end are lost.

**Cost.** See [the review that found it](more-losses-in-place.md).

**Test.** `TestAnEndDuringACutFailsTheCoflow`, in `internal/agent/inplace`.
