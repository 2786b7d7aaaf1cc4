# A test's silent connections timed out before they had reached the bound (A193)

2027-01-06

**Found by.** Two full runs of CI, with the race detector.

**How it showed.** `TestSilentConnectionsLockNobodyOut` found its oldest connection closed, but not for being one too many.

**Cause.** The log shows the first connections' handshakes timing out after 10 s, before the member held 1,024. The member shares its process with all parallel tests of the package, one of which keeps 4,100 goroutines calling. That this is what slowed it is inferred, and not proved.

**Fix.** The test no longer runs in parallel with those. Its connections and its checks are the same.
