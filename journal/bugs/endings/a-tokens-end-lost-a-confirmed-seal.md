# M6, O7, O8: A token's end lost a confirmed seal

2027-01-09

**Found by.** Two independent testers, on real processes.

**How it showed.** A job was told `delivered` while its host was cut off. Its token was then revoked, or had expired. The coflow failed as abandoned: "it was never sealed".

**Cause.** The home sent the seal later, with the job's token. It handed the seal over under its own pass only after some expiries, and the leader refused that after a revocation.

**Fix.** [Only the log confirms](../../decisions/only-the-log-confirms.md). A job whose token ends first gets an error. A seal that an older agent has stored is taken after a revocation too, if its coflow is registered. `HandOver` no longer goes by the hash that the agent gives (U29): the revocation has ended the quota, so the registry refuses its unredeemed tickets.

**Test.** `TestDeliveredIsSaidOnlyOfACommittedCompletion`, `TestASealThatAnEarlierReleaseStoredOutlastsARevocation` and `TestOnlyATicketsHomeMayHandItOver` in `homes`.
