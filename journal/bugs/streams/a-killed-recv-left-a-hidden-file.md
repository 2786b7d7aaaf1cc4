# A killed recv left a hidden file (S11)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** After `SIGKILL` or `SIGHUP` a partial `.draft-*` stayed in the destination's directory for ever.

**Cause.** The draft had a name from the start, and only `recv` itself removed it.

**Fix.** The draft has no name (`O_TMPFILE`) until it is whole and synced. A file system that cannot do that, such as NFS, still gets a named draft.

**Cost.** One more sync for each file.

**Tests.** `TestRecvThatIsKilledLeavesNothing` in `test/streams`.
