# OG7: `compare` refused a report with a byte order mark

2027-01-09

**Found by** an independent tester.

**How it showed.** A `--json` that PowerShell had saved was "not a report".

**Cause.** `compare` and `bench control merge` did not read through `textfile`.

**Fix.** Both do.

**Test.** `TestAReportMayBeginWithAByteOrderMark`.
