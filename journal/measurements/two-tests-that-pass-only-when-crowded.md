# Two tests that pass only on crowded cores

2027-01-08

CI runs the timed tests of connections in place with eight clusters on four cores. Two of them passed there at `91796886` and `0a975b3f`, and failed in a run on eight cores.
So each ran again with four cores for its cluster alone, on an otherwise idle machine. All figures are emulated.

```console
go test -c ./internal/agent/inplace
sudo taskset -c 0-3 ./inplace.test -test.v -test.run '^(TestNoConnectionStallsAcrossFailovers|TestGoingAroundGainsNothing)$/^(bbr|tiny_uploads,_then_resets)$'
```

| commit | runs with a stall of over 1 s under BBR (T310) | the longest, s | runs in which the evader got too much (T342) |
| --- | --- | --- | --- |
| `91796886` | 2 of 4 | 2.0 | 4 of 4 |
| `7d03fb42` | 4 of 4 | 3.0 | 4 of 4 |
| `0a975b3f` | 2 of 4 | 1.9 | 4 of 4 |
| `6814eeb3` | 4 of 4 | 2.2 | 4 of 4 |
| `18f7e710` | 12 of 16 | 4.9 | 16 of 16 |
| the same without `0c9e57ef` | 8 of 12 | 2.8 | 12 of 12 |
| the same without `1c7d8276` | 3 of 4 | 2.0 | 4 of 4 |

Two guesses were wrong. The latest mends are not the cause. And T310 had been put down to agents that lack a core, but it is more frequent when they have one.

Neither is traced or mended, and release 0.2.0 was not tried.

- Most stalls last about 0.85 or 1.85 s. That suggests a lost window update, which `advertisePeriod` repeats after 0.8 s, and then a repair that takes another second.
- The evader had 22 to 26% of its port on the wire. Its connections carry 1,000 bytes each, so their handshakes and resets, which need no grant, are the first thing to count.
