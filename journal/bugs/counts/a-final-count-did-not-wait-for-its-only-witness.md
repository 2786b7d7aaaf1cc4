# A final count did not wait for its only witness (N74; N110 is left)

2027-01-06

**Found by.** An independent reader of [N34's fix](a-final-count-lacked-a-tunnel.md).

**How it showed.** A coflow completed with a count of 0. Its tunnel's entrance had rebooted with an empty disk before any leader had heard of the tunnel, and its exit was away for six seconds. The seal accepted broken connections, and named only the entrance.

**Cause.** The leader knew that the entrance had lost its ledger, and the seal forgave that. But the ledger also holds the tunnels' sizes, and no seal forgives a short count. The exit still had its marks, and the leader did not wait for it.

**Fix.** Nothing names the exit, so the coflow waits until every host has made a new report. It does so if a host that its seal names has lost its ledger, or if a flow's size is [unproved](an-unproved-size-passed-for-an-empty-flow.md).
The wait ends after 10 s, as that for marks does. That outlasts the restart of an agent, a failover or a short cut. It does not count towards the idle time-out.

**What is left (N110).** The witness may be away for longer, and no system could then give both the count and the completion. Take two runs. In one, the absent host has the only record of some bytes. In the other it took no part, and is down for good.
All hosts that can be heard are in the same state in both. In the second the coflow must complete, or one dead host among thousands would fail jobs that never touched it, and its count may not exceed what was sent. So it completes at the same time, and with the same count, in the first.
A longer wait only moves that time. The runs would differ only if each flow waited for a third machine before its first byte, which we [will not do](../../decisions/limits-of-the-promises.md#byte-counts-after-crashes) for N30 either.
A new leader begins the wait afresh, once it has heard the host that lost its records. If that host has answered the last leader and is now away too, there is no wait.

**Cost.** Such a coflow completes up to a second or two later, and 10 s later while any host of the cluster is silent. Other coflows do not wait. No format has changed.

**Test.** `TestAFinalCountHasATunnelThatOnlyAnAbsentExitKnows`, `TestACoflowWaitsForTheOnlyWitnessOfSomeBytes`, `TestAHostThatIsDownForGoodOnlyDelaysSuchACoflow` and `TestNoOtherCoflowWaitsForAHostThatIsDown` in `sched/plan`.
`TestAFinalCountHasWhatOnlyALongAbsentHostKnows` shows N110, and is expected to fail.
The first of these was corrected: after its first report, its entrance had claimed whole records again, which no agent does. It now goes on telling their age, and still fails without the fix.

**Since then.** [A later fix](a-returning-hosts-bytes-were-ignored.md) lets the count rise when the host returns.
