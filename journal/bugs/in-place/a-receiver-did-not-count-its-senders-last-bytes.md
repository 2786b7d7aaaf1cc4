# A receiver did not count its sender's last bytes

2027-01-08

**Found by.** [The outside audit](../../measurements/auditing-the-new-endings.md), seed 3.

**How it showed.** A coflow's sending host rebooted four times. Its count stayed 628 KB short for good, though it said that it was a lower bound. Once the flow slowed, that was over a second of sending.

**Cause.** By reading: a connection can change claims, so a receiver counts only the bytes that the sender's agent has called the claim's own. Since [the kernel grants](../../decisions/in-band.md), that word follows the bytes by up to 100 ms, and a reboot loses it.

**Fix.** Each such message also says how many bytes the program has written. They belong to the claim whatever happens next, so the receiver counts them as they arrive.

**What is left.** Bytes that were both written and sent after the last message. A flow has some if it moves more than its send buffer in 100 ms, or writes in bursts. To count whatever arrives could count another claim's bytes.

**Test.** `TestAReceiverCountsWhatItsSenderHadWritten` in `agent/inplace`. Without the fix it counts 127 KB of 449.
