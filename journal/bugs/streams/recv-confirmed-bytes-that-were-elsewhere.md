# recv confirmed bytes that were elsewhere, or not on disk (S7)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** `recv link` replaced the link and left its file alone. As root, `recv /dev/stdout` replaced `/dev/stdout`. A block device was not synced, and a new file ignored the umask. Both ends reported success.

**Cause.** `recv` followed links to decide what the destination was, and then renamed its draft over the link itself.

**Fix.** It follows links first, also to a file that does not exist yet. A name for one of its own descriptors stands for that descriptor, so `>>` appends. It syncs block devices, and the directory of a file that the shell has opened. A new file gets what the umask allows.

**Cost.** None.

**Tests.** `TestRecvWritesWhereALinkPoints`, `TestRecvWritesWhereTheShellWould`, `TestRecvKeepsToTheUmask` and `TestRecvSyncsABlockDevice` in `test/streams`.
