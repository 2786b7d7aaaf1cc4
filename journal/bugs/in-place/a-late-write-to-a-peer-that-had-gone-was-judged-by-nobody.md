# A late write to a peer that had gone was judged by nobody (T52)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed, and its cause.** A coflow in place completed, although bytes were lost and their writer saw no error. A server answered over a second after its client had closed, or a client wrote after its server's reset was lost. The agents had closed the claim by then.

**Fix.** The judge closes a claim only for its own program, and tells the server's host of a closed socket only after the seal.

**Cost.** See [the review that found it](more-losses-in-place.md).

**Test.** `TestALateWriteToAPeerThatHasGoneFailsTheCoflow`, in `internal/agent/inplace`.
