# A sealed coflow had no name yet

2027-01-08

**Found by.** The outside audit, seeds 963 and 966, on an overloaded machine (emulated). A job's `Seal` had succeeded, and 0.05 to 0.7 s later another client's look-up by name found nothing. That broke `registration_durable`.

**Cause.** The home was too slow to redeem its provisional ticket, so the leader adopted that as `ticket-ID`. The seal goes by ID, and succeeded. The name came only with the client's own redemption.
The Go client waited for that only if the leader did not know the ID. The agent's HTTP API always waits.

**Fix.** An answer that bears another name than the job's waits for the redemption too. Making every call wait would cost a commit, which a seal and its registration now share.
A process that was merely given the ID can still see `ticket-ID`, as is documented.

**Test.** `TestACoflowHasItsNameOnceItsJobHasSealedIt` in `coordinator`.
