# An unlisted entrance was still left out around an upgrade (AB5)

2027-01-09

**Found by.** An independent tester of K61's fix.

**How it showed.** A coflow was registered before `upgrade finish`. A host that was cut off then uploaded with its ticket, and it completed with 1,000 bytes unread, in 3 of 3 runs.

**Cause.** In protocol 12 every ticket with an entrance worked on any host, and no seal knew that.

**Fix.** Tickets list their entrances in protocol 12 too, unless the job asks for any host. `upgrade finish` makes any host an entrance of the unsealed coflows that have one, since older builds may have signed their tickets.

**Cost.** Unless their jobs vouch, those coflows hear from every host.

**What is left.** A seal before `upgrade finish` keeps the old rule for a ticket that an older build has signed, or that was asked for any host.

**Test.** `TestTheSealOfACoflowFromBeforeTheUpgradeAsksEveryHost` in `internal/coordinator/registry`.
