# A new life's first leader vouched for hosts of the last (T103)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** An independent reader.

**How it showed.** An independent reader attacked [the ledger in memory](a-lost-disk-hid-a-lost-connection.md). On real processes, a coflow completed with a loss.

**Cause.** The first leader of a cluster that had been formed anew vouched for blank agents. But a host of the earlier life takes connections before any leader of the new one has heard it.

**Fix.** Only the first leader of the first life vouches.

**Cost.** In a cluster that was formed anew, a host with no trace of an earlier agent fails the older coflows that depend on it, as after a reboot.

**Tests.** `tunnel`: `TestTheFirstLeaderOfANewLifeVouchesForNoHostOfTheLast`.

**What remains.** T105, in the [README](../../measurements/changes-and-issues-of-release-0.2.0.md#known-issues).
