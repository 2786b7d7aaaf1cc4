# An unlisted entrance was still left out around an upgrade (AB5)

2027-01-09

**Found by.** An independent tester of K61's fix.

**How it showed.** A coflow was registered before `upgrade finish`. A host that was cut off then uploaded with its ticket, and it completed with 1,000 bytes unread, in 3 of 3 runs.

**Cause.** In protocol 12 every ticket with an entrance worked on any host, and no seal knew that.

**Fix.** Tickets list their entrances in protocol 12 too, unless the job asks for any host. `upgrade finish` makes any host an entrance of the unsealed coflows that have one, since older builds may have signed their tickets.

**Cost.** Unless their jobs vouch, those coflows hear from every host.

**Second fix.** That left a seal before `upgrade finish`, and retries, under the old rule, and caused [OE1](finishing-an-upgrade-failed-open-blocks.md). [Verdicts in an unfinished upgrade](../../decisions/verdicts-in-an-unfinished-upgrade.md) supersedes it, and has the cost.

**What is left.** The verdicts of a leader of 0.3.0, and an agent that is rolled back unknown to the leader, which the marked `TestASilentHostThatWasUpgradedHoldsUpStreamsBeforeTheUpgrade` shows. And until `finish`, `accept_broken` does not cover a host that has added itself (VB3), which fails a coflow needlessly.

**Tests.** `TestTheSealOfACoflowFromBeforeTheUpgradeAsksEveryHost` and the marked `TestAcceptBrokenCoversAnAddedHostBeforeTheUpgrade` in `internal/coordinator/registry`. `unfinished_test.go` and `TestAFailedAttemptEndsNoOtherWaitBeforeTheUpgrade` in `internal/sched/plan`.
