# M7: A kill emptied a home's record

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** After 1 of 57 kills in an outage, a delivered coflow had neither its name nor its seal.

**Cause.** `os.WriteFile` truncates first. The next agent removed the empty file without a word.

**Fix.** Records are written beside their place and renamed, and one that cannot be read is logged. No confirmed seal is kept there any more. The daemons' other files were checked: they are appended to, or replaced by a rename. The one exception is the log's mark, whose 12 bytes have a checksum and take one write with no truncation. The remaining calls of `os.WriteFile` are in commands that write new directories or reports.

**Test.** `TestARecordIsNeverRewrittenInPlace` in `homes`.
