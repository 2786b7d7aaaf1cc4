# An oversized request was told to try again (GA12)

2027-01-09

**Found by.** An independent tester.

**How it showed.** A body over 1 MiB got 429 from a coordinator, which the reference gives as a refusal that passes.

**Cause.** The error followed the RPC library's habit, and not our table of codes.

**Fix.** It is `invalid_argument`, whether or not the request states its length.

**Tests.** `TestOversizedMessages` in `test/e2e`, and `TestJSONWorksAtEveryMember` in `coordinator`. Both had demanded 429.
