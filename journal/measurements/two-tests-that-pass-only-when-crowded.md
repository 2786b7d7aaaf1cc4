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

Both then failed in CI too, at `676781b4`, on a quiet machine. Release 0.2.0 was not tried.

## The stall

A segment of 2,048 bytes passed the program, and the host's own queue dropped its last 600. The sender's lane took all for sent. The receiver's probe gave one segment's credit from what had arrived, which left the sender 1,448 bytes, and no grant is smaller than a segment.
Where the sender did have a grant, nothing showed TCP its window. So a probe whose credit goes unused now gets a second segment, and a connection whose bytes stay unacknowledged is prompted.

| change, under BBR | runs with a stall of over 1 s |
| --- | --- |
| repeat window updates after 0.4 s, not 0.8 | 1 of 13, on a busy machine, where 0 of 4 failed without it |
| repeat asks and credit after 0.3 s, not 1 | 4 of 8 |
| ping the peer while waiting | 9 of 12 |
| only the prompt | 4 of 8 |
| **the prompt and the second segment** | 0 of 10, the longest 0.73 s |

The first three were guesses from the stalls' lengths, which were really those of TCP's persist timer. Printing both lanes' limits during a stall found the cause. The second segment was not tried by itself.

## The evader

It had 22 to 26% of its port on the wire, of which payload was 11%. Handshakes, first signals and the agents' messages need no grant. A tenant's new unclaimed connections are now paced, as if each cost 1,500 bytes of 5% of the port, after a burst of 3 s.
The evader then had 15 to 17% in 8 runs.

No connection waited for over 50 ms then, since one that is overdue gets the floor. With 300 at a time and not 20, the evader had 26% again. A connection is now overdue only from its turn, for which it waits up to 0.5 s. That gave 18%, in one run each.
A longer wait would break `progress`, so the rest is a limit of the design (T342). A connection that merely returns to its source between two claims no longer pays.
