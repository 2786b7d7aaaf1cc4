# A reader's late answer passed for a nap, and gave the slice away

2027-01-10

**Found by** CI, under the race detector. In `TestSteeringReachesRunningCoflows` a tenant with a tenth of a slice of 40% got 15% of the port.

**Wrong guesses.** An old deficit, a late lease, and a planned rate that went to the other coflow. A trace of every review showed none of them: the new weight held within 200 ms, and the plan never changed.

**Cause.** In single reviews the light tenant was due the whole slice, because the heavy one's flow counted as [napping](one-short-nap-cost-a-share.md). Its reader only discards bytes. But the agent timed a nap from its question to the answer, which includes waking the client and the agent. On a busy machine that often takes over 2 ms. The reader is then asked every 2 ms, and most of those waits count too.

**Fix.** A stream's reader adds up the time that its application spends outside its reads, and says so in each answer. No more than that counts as a nap. A review counts a question that is still open only after 25 ms. Tunnels and lanes cannot see their programs' reads, and are timed as before.

| the failing step, 20 times, four clusters on four cores, with the race detector | the light tenant's part | spans of 100 ms in which it got over 20% |
| --- | --- | --- |
| before | 5 to 17% | 25 of 400 |
| after, at the same time | 4 to 8% | 4 of 400 |

With six clusters on those cores all processes stalled for up to 800 ms at a time, and the worst of 30 were 21% before and 15% after. A reader that is stopped for that long does not read, so the other tenant is then due the slice.

**Tests.** `TestAnAnswerThatIsOnlyLateIsNoNap` in `internal/sched/host`, and `TestAReaderSaysForHowLongItsApplicationWasAway` in `internal/net/stream`. The failing test is unchanged.
