# Short waits added up to a time-out (ZK10)

2027-01-10

**Found by.** A tester of the kernel path, on Linux 6.18.

**How it showed.** Transfers with an external server ended with `ETIMEDOUT`, half a second after their last bytes had arrived. Their senders had a `TCP_USER_TIMEOUT` of 5 s, and none had waited for over 0.7 s. It took a receiver with large buffers, or an owner in debt.

The tester's case passes unmended on Linux 7.3, with the agent down and under a cap. So we booted Linux 6.1, where the new test's senders timed out.

**Cause.** Linux notes when it first probes a shut window, and ends the connection at any later probe that comes over the time-out afterwards. Sending does not clear that note. Only two things do: its timer fills a window of less than a segment, or an ACK that finds nothing in flight makes room for its whole next buffer, of up to 64 KB. Our turns were smaller than that, and we showed a shut window after each trickle and during a debt.

**Fix.**

- Where a unit of the window is less than a segment, as with Linux's default buffers, the window stays open by one unit, as in package `clamp`. Both now pace that trickle by `clamp/trickle.h`.
- A wider unit is used at once, so it cannot stay open. Once such a sender has probed, its next turn is 64 KB, and is told in a repeated ACK. It waits for that turn in the queue, and pays for it. If that takes a third of an upload's time-out, or 2 s for a download, it takes the turn ahead of its grant.

| other option | why not |
| --- | --- |
| Refuse the segment, as `clamp` does. | It helps only uploads, and halves their congestion window each time. |
| Repeat the shut window every 100 ms, so that the timer never runs out. | It needs a prompt agent, and one late repeat is remembered for good. |
| Lower the scale in the SYN. | Every window would need translating, also after the programs have been removed. |
| Always lend the 64 KB. | By arithmetic, 30 connections would then exceed a cap of 10 Mbps by 70%. |

**Cost.** With wide units, a download that gets less than 32 KB a second takes that much anyway, even beyond a cap. A server whose time-out is under about 3 s is not protected, nor a sender whose buffers exceed 64 KB (BIG TCP).

**Test.** `TestShortWaitsDoNotAddUpToATimeOut` in `internal/agent/inplace/external`, which `test/kernels/run` also plays on Linux 6.1 and 6.12.
