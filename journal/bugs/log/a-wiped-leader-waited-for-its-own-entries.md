# A wiped leader waited for entries that only it had held (C34)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A leader stopped gracefully and was wiped, while another member was absent. It then waited until that member returned.

**Cause.** Its notice of stopping named the end of its log, with entries that only it had held.

**Fix.** Nobody else counts a leader's own copy, so the notice now names its last commit.

**Cost.** None.

**Tests.** `TestAWipedLeaderDoesNotWaitForEntriesThatItNeverCommitted` in `internal/consensus`.
