# A test's first registration kept its slot

2027-01-10

**Found by.** A run of CI.

**How it showed.** `TestASealWithoutTheJobsWordFreesNoSlot` killed the coordinators, and got only some of its quota's four tickets.

**Cause.** The testbed registered through the Go client until a ticket was provisional, and took all slots for free once that coflow had ended. In two ways one was not:

- The client's seal can find the coflow before the leader's answer to the registration has reached the home. If the leader is then killed, the home never hears it.
- The client gives up on a home after 250 ms, and asks the leader. A home that was only slow has then issued a ticket, whose slot it must keep.

The home is right both times, since it cannot know that the coflow is over. The record of the run does not show which of the two it was, and 96 runs on crowded cores showed neither.
A pause of 700 ms before the home takes the leader's answer gives the same failure each time, and so does one of 600 ms before it answers its first admission.

**The same mistake elsewhere.** With those pauses `TestASealFreesASlotThatTheLastAgentHadTaken` fails too, and `TestARestartGivesAHomeNoMoreSlots` with the first. Other packages' tests use one or two slots of eight.

**Fix.** The testbed calls the home's own socket, with no limit of patience, and redeems the ticket there. The home answers that only after it has freed the slot. All three tests then pass with either pause, and are unchanged.

**Cost.** None.
