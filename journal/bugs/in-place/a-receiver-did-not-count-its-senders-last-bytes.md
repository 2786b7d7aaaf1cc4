# A receiver did not count its sender's last bytes

2027-01-08

**Found by.** [The outside audit](../../measurements/auditing-the-new-endings.md), seed 3.

**How it showed.** A coflow's sending host rebooted four times. Its count stayed 628 KB short for good, though it said that it was a lower bound. Once the flow slowed, that was over a second of sending.

**Cause.** By reading: a connection can change claims, so a receiver counts only the bytes that the sender's agent has called the claim's own. Since [the kernel grants](../../decisions/in-band.md), that word follows the bytes by up to 100 ms, and a reboot loses it.

**Fix.** Each such message also says how many bytes the program has written. They belong to the claim whatever happens next, so the receiver counts them as they arrive.

**A second fix.** That left out the bytes that were both written and sent after the last message. To count whatever arrives could count another claim's bytes.
So each signal now names the claim that owns all bytes up to its `ready`. An agent clears that name before it looks where a released claim ends.
A sender asks before it sends, so the name nearly always precedes the bytes. Those that pass by a standing grant are named when their ACK comes, unless another signal has done so.
That costs 4 bytes in each signal, which fills TCP's room for options, and at most one signal for each short write.

**What is left.** A host may crash before the ACK of a write that had a standing grant, or its last signal may be lost. The count then lacks those bytes, and says that it is a lower bound.
Where signals do not pass, or a program writes on after a release while the claim's bytes still wait, only the first fix applies.

**Tests.** `TestAReceiverCountsWhatItsSenderHadWritten` in `agent/inplace`, which without the first fix counts 127 KB of 449, and `TestAReceiverCountsWhatIsWrittenAfterItsSendersLastMessage`.
