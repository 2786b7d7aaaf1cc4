# Renewing a key voided saved acknowledgements (N9)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** Both agents of a finished flow stopped while there was no leader, and `certs renew` ran before they started again. The coflow failed as abandoned. The review of disks found it too, as D10.

**Cause.** The file's checksum was keyed with the host's private key.

**Fix.** The checksum covers the host's name and number instead. It guards against damage and against another host's file, and needs no secret, since only the agent's user can write there.
Each saved coflow names the life of its cluster, so another cluster's file does no harm. It costs nothing.

**Tests.** `TestSavedAcksSurviveARenewal` in `test/blackbox`, and `TestSavedAcknowledgementsOutliveARenewal` in `test/disks`.
