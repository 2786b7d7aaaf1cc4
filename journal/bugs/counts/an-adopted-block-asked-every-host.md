# An adopted block depended on every host (VB2)

2027-01-09

**Found by.** An independent tester of the fixes of K61, D121 and C113.

**How it showed.** A block's home heard no leader for some seconds. With any other host down, the block then hung.

**Cause.** K61's fix took an adopted ticket to work on any host, and the redemption never took that back.

**Fix.** A redemption before the seal does so. The leader's own tickets do not rely on the assumption.

**Cost.** None. A coflow that is sealed before its redemption still hears from every host.

**Test.** `TestARedemptionTellsWhetherAnAdoptedTicketWorksOnAnyHost` in `internal/coordinator/registry`.
