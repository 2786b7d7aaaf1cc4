# A try with no bytes ends cleanly (GB7)

2027-01-09

**Found by.** An independent tester, at `ae6a1303`. Nobody has compared it with 0.3.0.

**How it showed.** A Go try that is closed before its first byte, and retried, reaches its server as a clean, empty upload. That holds in place and through tunnels.

**Control,** which passes: one byte is written first.

**Cause.** A connection with no write did not count as an upload.

**Fix.** It [does now](more-ways-to-a-short-clean-end.md).

**Test.** `TestATryOfAGoJobThatGotNowhereDoesNotEndCleanly`.
