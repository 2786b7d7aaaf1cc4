# A block completed although its server had died before the claim (QC4)

2027-01-09

**Found by** an independent tester of [T322's fix](../in-place/a-killed-writers-coflow-completed.md).

**How it showed.** A server accepted, wrote part of an answer and was killed. The block read a clean end, and its coflow completed, in 19 runs of 120.

**Cause.** The kernel noted a death only for a socket that had a slot. The server's host makes one when the other agent's offer comes, and took a socket that was shut by then for one that its program had closed.

**Fix.** The end of a block's server counts only with a witness: the slot, or the program that watches all sockets for the tunnels. That now also notes orderly closes, in a map of their own.
To ask only its map of deaths would have trusted an end that came while no agent ran.

**Cost.** Each TCP close on the machine writes one entry. A block fails if its server has closed before a restarted agent watched again.

**Test.** `TestABlockSeesHowAServerEndedBeforeItsClaim`.
