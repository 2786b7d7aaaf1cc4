# A second election undid a test's failover

2027-01-10

**Found by.** A run of CI at a load of about 200 on 32 cores.

**How it showed.** `TestOnlyTheCountsThatASilentHostMayHaveAreWithheldInLaterTerms` waited a minute for the newer coflow's count.

**Cause.** The test needs a failover from a leader that vouched for its counts, and had got one. But the log shows that the successor lost its own term a second later.
If it had yet to vouch, which is inferred, the next leader could not know what the silent host had sent, and was right to withhold the count.

**Fix.** The test already staged its failover again if the leader did not trust its predecessor. It now asks that of whoever leads while it waits. A leader that trusts its predecessor must still show the count, and the test cannot pass without one that does.

**Cost.** None.
