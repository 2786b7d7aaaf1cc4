# A slow reader out of sight was abandoned (N41)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A [slow reader's](../counts/a-slow-reader-was-abandoned.md) coflow was abandoned, in place or behind a tunnel in another namespace.

**Cause.** No agent told of its reads.

**Fix.** In place the agent watches the socket's read pointer. Of a program that is out of sight it watches the bytes that the program's kernel acknowledges.

**Cost.** A program that is out of sight shows only when it opens its window, so it must read about a sixteenth of its buffer, or 64 kB, within the time-out.

**Tests.** `TestASlowReaderInPlaceKeepsItsCoflow` and `TestASlowReaderInAnotherNamespaceKeepsItsTunnelsCoflow` in `internal/agent/inplace`.
