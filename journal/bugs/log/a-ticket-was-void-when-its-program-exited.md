# M4, U3: A ticket was void if its program exited

2027-01-09

**Found by.** An independent tester, on real processes.

**How it showed.** A Go program registered with no name, printed the ticket and exited without `Close`. Its tasks began 15 s later, and were told that the coflow was forgotten. A reboot of the home had the same effect.

**Cause.** Such a registration was provisional by default, and a goroutine told the home only afterwards that the ticket had arrived.

**Fix.** A registration is committed unless it asks for less. One that does ask returns only once the home has stored it. If the home cannot store it, the call waits for the commit.

**Test.** `TestRegisterAcknowledgesUnlessItsCallerAllowsLess` and `TestAProvisionalTicketIsStoredBeforeItIsGiven` in `homes`.
