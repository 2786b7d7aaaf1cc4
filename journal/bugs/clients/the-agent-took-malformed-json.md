# The agent took malformed JSON (GA12)

2027-01-09

**Found by.** An independent tester.

**How it showed.** Two different names in Latin-1 got the same coflow. A request with text after its first value was served.

**Cause.** Go's decoder replaces bytes that are not UTF-8, and stops at the end of a value.

**Fix.** The agent refuses both with `bad_request`, in requests and in a pool's orders.

**Tests.** `TestDecodeTakesOneValueInUTF8` in `internal/agent/tunnel`.
