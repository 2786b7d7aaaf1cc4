# A tenant's first stage had no standing ticket (K26)

2027-01-05

**Found by.** Someone who read the code; the record does not say who.

**How it showed.** By reading. On a shared SQL server, a tenant from `tokenDir` whose first stage came while no coordinator answered had to wait, or went direct if the driver's agent was down. The guide says that new stages go on at the floor.

**Cause.** The driver asked for a tenant's standing ticket only when a session first named that tenant.

**Fix.** It looks through the directory as it starts and every 5 s, and gets a ticket for each token there.

**Cost.** One call a minute for each token in the directory.

**Test.** `CoflowsTest.aTenantsStandingTicketIsFetchedBeforeItsFirstStage`, in the plugin.
