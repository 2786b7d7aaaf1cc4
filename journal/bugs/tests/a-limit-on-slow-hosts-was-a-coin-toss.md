# A limit on slow hosts was a coin toss (R20)

2027-01-05

**Found by.** A run of the tests.

**How it showed.** `TestSmallShufflesPassLargeOnesOnHostsThatAreSlowerThanTheirPorts` passed or failed with changes that hardly touch the scheduler. It takes the geometric mean of small p99 slowdown over 16 simulated seeds, and allowed 17.

**Cause.** The limit had been fitted to those 16 seeds, which are luckier than most. Any change deals them anew. Over 64 seeds the mean was 17.0 already at commit `089a240`.

| code | seeds 1-16 | 17-32 | 33-48 | 49-64 | all |
| --- | --- | --- | --- | --- | --- |
| `089a240` | 15.7 | 17.4 | 17.0 | 18.0 | 17.0 |
| before the fixes of G2, G3 and G6 | 15.9 | 18.1 | 18.7 | 19.1 | 17.9 |
| the same, with the fixes of streams | 15.8 | 17.4 | 18.1 | 19.2 | 17.6 |
| G2, G3 and G6, without the fixes of streams | 16.1 | 18.1 | 19.4 | 17.8 | 17.8 |
| all of them | 17.3 | 18.4 | 18.5 | 18.3 | 18.1 |
| and a brake that bears twice the queue | 17.5 | 19.5 | 19.5 | 18.5 | 18.7 |
| three times | 18.6 | 22.2 | 21.7 | 22.2 | 21.1 |
| six times | 24.0 | 26.8 | 25.7 | 23.8 | 25.0 |
| no brake | 50.4 | 56.1 | 55.0 | 60.6 | 55.4 |

**Fix.** The test takes 64 seeds, and allows 19. The old limit was chosen to catch a brake that bears three times the queue, and the new one does that too. It also checks all nine promises on four times as many runs.

**Cost.** The number is higher than it was. The scheduler is no worse, though: an independent reader ran 256 seeds, and found 18.2 at `089a240` and 18.4 with all the fixes, which is within the noise.
