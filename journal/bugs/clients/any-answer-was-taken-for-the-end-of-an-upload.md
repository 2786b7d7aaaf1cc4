# Any answer was taken for the end of an upload (K20)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A Go job failed and closed a connection from `DialContext`, whose server had acknowledged a piece, or had greeted and half-closed. The server read a part, and then a clean end.

**Cause.** Any answer was taken to mean that the upload was whole.

**Fix.** Only an answer in HTTP/1 does, since its requests mark their own ends. After a server has hung up, only 64 bytes of a closing message may be unanswered.

**Cost.** See [the review that found it](more-ways-to-a-short-clean-end.md).

**Tests.** `TestAFailedGoJobResetsAConnectionThatHasBeenAnswered`, in `internal/agent/tunnel`.
