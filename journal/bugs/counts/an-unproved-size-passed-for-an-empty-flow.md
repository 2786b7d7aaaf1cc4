# An unproved size passed for an empty flow (N95)

2027-01-06

**Found by.** An independent reader of N72's fix.

**How it showed.** A count lacked a whole flow. Its receiver had rebooted with an empty disk after a renewal of its certificate, so the new agent could not check the reader's receipt. The sender's marks were late, because it was cut off or at its rate.

**Cause.** The agent acknowledged such a flow with the size 0, as it does an empty one. The leader took that for a final mark, and from the next checkpoint on ignored the sender's. It could also complete the coflow before the sender had been heard at all.

**Fix.** An acknowledgement now says that its size is unproved. The sender's says so too, if it is told a size of 0 and does not know the flow to be empty. The leader counts the delivery, but makes no mark of it, so marks and a proved size count whenever they come.
The coflow then [waits for all hosts](a-final-count-did-not-wait-for-its-only-witness.md) before it completes, since nothing names the sender. Empty flows are folded as before, and cost no memory.

**Cost.** Acknowledgements have one more field in reports, and one more bit in the agent's file. Earlier builds ignore both, and what they have saved still passes for an empty flow. A coflow with an unproved size completes a second or two later, or 10 s later while any host is silent.

**Test.** `TestAnUnprovedSizeHidesNoLateMark` and `TestACoflowWaitsForTheOnlyWitnessOfSomeBytes` in `sched/plan`, and `TestBothEndsAndTheirSuccessorsTellAnUnprovedSizeFromAnEmptyFlow` in `sched/host`.
