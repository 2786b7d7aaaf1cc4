# A reboot lost a provisional coflow (K201)

2027-01-10

**Found by.** A reader who set the guarantees against the manual. A tester of reboots then showed it.

**How it showed.** A host that was cut off gave a provisional ticket, and rebooted with its disk intact. The coflow was never found, by ID or by name, and had no reason.

**Cause.** A home kept everything in memory, because an old disk must never bring a quota back. That reason does not hold for its calls, which are safe to repeat.

**Fix.** Registrations, seals and cancels are also in the file `calls` of the agent's data directory. A ticket is given once that is synced or the registration is committed. In an outage another host gets a copy too, by [the rule](../../decisions/saved-means-the-log-or-two-disks.md).
Quotas stay in memory. One that is known only from the disk is left to its fence, since that disk may be old and lack some of its tickets.

**Tests.** `TestAHomesCallsOutlastAReboot` and `TestAProvisionalCoflowOutlastsItsHomesDisk` in `agent/homes`, and `TestAProvisionalTicketSurvivesAPowerCut` in `test/disks`.

**Cost.** One sync before each provisional ticket. We found no sound way to keep it off an engine's path.

**What is left.** A ticket of which no leader hears before its quota is fenced. `TestATicketOutlastsTheDiskOfAHostThatIsAlone` shows one such case, and is expected to fail.

**Later.** [The quota is the ticket's record](../../decisions/the-quota-is-the-tickets-record.md) took the sync off the path under a leader, and gave such a ticket a reason once its quota has ended. That test still fails, since it asks at once.
