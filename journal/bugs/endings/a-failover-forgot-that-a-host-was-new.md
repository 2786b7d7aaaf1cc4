# A failover forgot that a host was new (N61)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A coflow failed for the lost record of a host that had never had a connection. The leader that added the host was replaced before the host's first agent started.

**Cause.** [A blank agent](a-lost-disk-hid-a-lost-connection.md) has no past only if no agent of its host has ever had a lease. Only the leader that added the host knew that.
It also went on believing so after it had been replaced, while its successor gave that host a lease.

**Fix.** The entry that adds a host marks it as *unheard*. Such a host gets no lease until its leader has committed [a dating](a-failover-forgot-how-old-a-ledger-was.md) of its ledger, which removes the mark.
Any leader vouches for a blank agent of a marked host, unless it has heard one there that was not blank.

That is safe because a blank agent takes no connection before a lease, and no lease comes before the mark is gone from the log. A leader that has been replaced can commit nothing, and so gives none.
A restore, a recovery and a cluster that is formed anew may have forgotten a removal, so they drop all marks. Hosts that an earlier build added have none.

**Cost.** A host's very first lease waits for up to 50 ms and one commit. Entries that change the setup, and datings, have one more field.

**Tests.** In `internal/sched/plan`: `TestAFailoverFailsNoCoflowForAHostThatWasNeverHeard` and the two after it. `TestAHostThatALaterLeaderHearsFirstFailsNoCoflow` in `internal/agent/tunnel`,
and `TestAHostIsUnheardFromItsJoiningUntilItsFirstDatingOrALossOfHistory` in `internal/coordinator/registry`.
