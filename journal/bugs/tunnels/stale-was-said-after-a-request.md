# A pool said `stale` after the server had had the request (T15)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** The far agent restarted after it had delivered a request. The owner was told `stale`, which asks it to send the request again.

**Cause.** A restarted exit gave one answer for every connection that it did not know.

**Fix.** It refuses a flow that has had a reader as `peer_unreachable`. The entrance also never says `stale` if a binding that had been answered has failed.

**Cost.** None.

**Tests.** `TestStaleMeansThatNothingWasDelivered` in `internal/agent/tunnel`.
