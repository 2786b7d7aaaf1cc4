# Silent hosts held up jobs that needed no count (OG1, OG2)

2027-01-09

**Found by.** A reader of [C132's fix](a-leader-that-did-not-know-gave-up.md), and then an independent tester.

**How it showed.** A site restarted, and a host that no coflow used stayed down. `seal NAME` failed until its coflow was abandoned, and a queued registration never got its ticket (OG2). A block that had begun in the outage never ended (OG1).
No older coflow could be cancelled. Each call failed after 5 s and named one host, but clients repeated it until their own deadlines.

**Cause.** Every answer has a count, so every call waited for the hosts that might know a higher one.

**Fix.** A request can accept a doubtful count. From a term's fourth second on, it is answered with the saved count and `service_in_doubt`, which names the hosts and the remedy.
Our clients accept that wherever the call is not about the count. A look-up by a program still waits, since it might overlook the field. Text output says "unknown".
A cancel goes ahead too. Its count is a lower bound that rises when the host returns, as after any other ending.
A ticket that is redeemed meanwhile stays in doubt, and the log passes that on to the next leader.

**Cost.** The answer to a registration, a seal or a cancel can now lack more than a second of its count. The first two say so, and the last says only that it is a lower bound.
A second reader ruled that this breaks `service_rollback`, flagged or not, as does the answer to a wait. It is part of OJ3, and `TestACancelsAnswerHasWhatOnlyALateHostKnows` is expected to fail.

**What is left.** Clients of release 0.3.0, and programs that call the API without the new field, wait as before, so their coflows can still be abandoned (OJ4). A ticket that the leader has adopted is in doubt only once it is redeemed, and a second failover just after a redemption forgets the doubt.

If a host stays away for `retain-for` after a cancel, `usage` never gets the bytes that only it knows (OJ3). An independent tester found both. We keep the cancel, since an abandoned coflow loses them too, and flows that nobody can stop are worse.
`TestUsageHasTheBytesOfAHostThatOutstaysItsCancelledCoflow` is expected to fail.

**Test.** `TestASilentHostHoldsUpOnlyTheCountsThatItMayHave` in `test/disks`. The tester's two scripts pass.

**Since then** every call answers, and [withholds the count](../../decisions/a-count-is-shown-only-when-it-is-known.md). That closes OJ3 and OJ4.
