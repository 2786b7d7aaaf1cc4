# YO7: After the way back from an upgrade, no agent started

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** With the new units and a binary of protocol 13, each agent exited with "address already in use".

**Cause.** The service starts the socket unit, which holds port 7404, and that agent cannot take a socket from systemd. The same state arises midway through an upgrade, since the units are installed first.

**Fix.** The socket unit asks the installed binary for its protocol, and does not listen for one below 14. Dropping `Wants=` would have left the port unheld on upgraded hosts, and the fault in place after a reboot. The way back now says to stop the socket too.

**Test.** `TestSystemdHoldsThePortOnlyForAnAgentThatCanTakeIt`, and the tester's case under systemd 252.

**Cost.** Beside such an agent the socket unit shows as failed. The check can go once no upgrade starts from protocol 13.
