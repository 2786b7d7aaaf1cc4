# A copy outlasted its Go job (K64)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A goroutine was blocked in `io.Copy` from a section of a file when its job returned. The server read a clean end after a part, and the coflow completed.

**Cause.** [K43's fix](a-write-outlasted-its-block.md) saw only `Write`, and a copy from a whole regular file.

**Fix.** A copy from any other source goes through writes that are counted. The block waits a second for it, and resets unless it has returned, or has rested in its source all that time.
A first try looked only for a write under way, and under load often looked between two.

**Cost.** A block that leaves a copy resting ends a second later. A copy from another socket is no longer spliced. Files, also under `io.CopyN`, still go by `sendfile`.

**Tests.** `TestGosCoflowResetsAConnectionWhoseWriteOutlastsTheJob` and `TestGosCoflowEndsACopyThatRestsCleanly` in `internal/agent/tunnel`.
