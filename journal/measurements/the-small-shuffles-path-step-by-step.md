# The small shuffle's path, step by step

2027-01-10

**`crowded`'s small p99 fell from about 33 to about 10 on quiet machines. `peak`'s fell from 6 to 4 with `dscp`, but not without it, and fetches on long files stay near 50.**

All runs have 16 hosts of 1 Gbps on 32 cores, with [the manual's command](../../docs/performance.md#against-plain-tcp), in place and without `dscp`. No promise broke in any, also with 23% of the time stolen.
The tail's parts are the mean of the 20 slowest small coflows, in units of slowdown: until admitted; until the last flow is open; until its last byte; until the word; until complete.

## Each step

The files are `crowded --hosts 16 --length 12s`, seeds 7201 to 7203, with 600 small coflows or more. So the p99 rests on six. A figure in brackets lost over 2% of its time, and a dash was not run.
Each row includes those above it. Rows of one batch ran in turn on one machine, and a line divides the batches.

| step | commit | small p99 | mean CCT, ms | an agent's cores | the tail's parts |
| --- | --- | --- | --- | --- | --- |
| the start | `53f1d199` | (33.1); 30.5; 34.9 | (510); 415; 451 | 0.61 | 3.0; 22.7; 2.3; 0.1; 3.0 |
| one step for all that is ready, and no report for each connection | `dab1308d` | 22.4; 15.1; 20.2 | 425; 346; 351 | 0.58 | 0.9; 12.1; 3.2; 0.2; 2.4 |
| half the wake-ups | `480a9f76` | (22.9); 16.6; 19.1 | (414); 336; 339 | 0.46 | 1.0; 12.3; 3.0; 0.3; 2.0 |
| claims answered on their own host | `3f036ab6` | (19.9); 17.6; 17.2 | (418); 338; 334 | 0.46 | 1.0; 10.2; 4.7; 0.3; 2.1 |
| | | | | | |
| real time only on crowded cores, fewer messages, no restart of TCP's window, weights | `9243ba49` | –; 10.7; – | –; 322; – | 0.42 | 0.8; 2.9; 5.8; 0.1; 0.9 |
| the new floor, the policy's file, still fewer messages | `2f3aafbb` | (19.0; 14.1; 44.7) | (471; 334; 416) | 0.44 | |
| that, with `--share-lag 1h` | | 13.2; 11.7; (23.9) | 397; 326; (465) | 0.44 | 1.1; 5.3; 4.3; 0.2; 1.3 |
| short frames beside small coflows | `3064e75e` | 9.8; 10.3; (28.2) | 383; 322; (738) | 0.52 | 0.9; 4.2; 3.8; 0.2; 1.0 |
| wider credit | `f42a92d1` | 12.1; (33.0; 34.1) | 363; (612; 656) | 0.52 | 0.6; 4.8; 3.7; 0.2; 1.0 |
| | | | | | |
| the same, again | | –; –; 8.9 | –; –; 297 | 0.48 | 0.7; 3.2; 3.0; 0.3; 1.2 |

The last two steps were timed on their branch, before a rebase. These trials were on other bases:

| trial | small p99 | mean CCT, ms |
| --- | --- | --- |
| no restart of the window, alone on `480a9f76` | 19.1; 14.8; 17.8 | 393; 324; 328 |
| frames of 2.5 ms, on `480a9f76` | 28.0; 19.0; 22.4 | 419; 348; 357 |
| always in real time, on `2f3aafbb` | –; –; 16.5 | –; –; 325 |
| no priority at all, on `d776c07e` | (27.3; 22.2); 19.6 | (920; 629); 689 |

## A wrong guess

We took the time until the last flow is open for the wait for the far agent, and expected local answers to remove it. They removed a sixth of it.
Most was the job's own wait for its core, behind an agent in real time.

## The manual's files

These last 22 s, with seeds 7101 to 7103. In turn with `fc5d0acb`, `f264596e` had a small p99 of (2,616; 79); 259, against (50.6; 16.9); 12.0. A second machine gave (54.4; 46.3; 29.9), and lost 3 to 11% of its time.
So stolen time still costs the tail three to five times, and the mean up to three.

## What did not gain

- **`peak`** has 9.1; 5.9; 8.1, where `e476bb27` had 5.9; 6.0; (9.9). Its mean CCT is 1,891; 2,341; 2,121 ms, against 1,717; 1,709; (1,827). Those ran on different machines, and not in turn.
  Weights explain part of the mean: on a file of 40 s, a lag of 1 s cost 9%. The tail is not traced. Its parts until admitted rose from 0.5 to 1.1, so a slower machine and the end of real time are both suspects.
  That shorter file, seed 7213, had 4.0 on another machine. On a third, the manual's files with `dscp` had 4.1; 4.1; 3.9, and 0.5 until admitted. Classes should not shorten that part, so the machine is the likelier cause.
- **Fetches** had 17.5 on a file of 12 s, but have (36; 66); 48 on the manual's. The slowest wait 50 to 80 units before their request reaches the sender. That is 160 to 260 ms, which fits a missed wake-up and the visit every 200 ms. It is not traced. The simulator, given requests of 64 bytes, has 6.5, so the order is not the cause.
- **`habits`** has 33; 22; 53, all of it at the gates.
- **The lone shuffle** of 10 MB in 20 flows takes 7.5 ms at `3f036ab6`, and 7.7 to 9.0 after it. Its messages fell from 176 to 112.
