# A refused FIN shut an upload for good (ZK8)

2027-01-10

**Found by.** A tester of the kernel path, in plain use.

**How it showed.** Programs uploaded to an external server behind a short queue of their own host, and closed. `write` and `close` succeeded, and the server never got the last 1 to 1,000 bytes, nor the end. The socket stayed in FIN-WAIT-1 behind a shut window until Linux gave it up. The tester saw 49 of 16,038 uploads hang, and our first run 18 of 6,045.

**Cause.** The egress program took a FIN that passed its hook for the end of the stream, and gave that stream no more window and no trickle. But the hook lies before the queue, and TCP keeps a refused segment as unsent. Later ACKs rounded the window down to whole units, so it ended short of the last bytes.

**Fix.** A stream whose last sign was a FIN is no longer held: its sender sees the receiver's own window. That gives nothing away, since every byte before the FIN has passed the hook, and has been charged. It covers a download too, whose FIN can overtake a segment that is lost. A byte beyond the FIN shows that TCP did not believe it, and the stream is then held again.

Rounding the window up instead would have let a sender with large units creep past its edge, by a unit in each round trip.

**The other states that a passing packet changes.**

| program | state | if the packet is lost, refused or repeated |
| --- | --- | --- |
| `external` | a reset gives back unused window, and bills | It bills only what TCP has acknowledged or received. The edge stays, and is charged again if it is used. |
| `external` | `moved` | It can be ahead of TCP, which only widens the window. An update with that number is still inside the far end's window. |
| `external` | an edge, told by an update | The edge never falls, so the answer to the sender's next probe tells it again. |
| `clamp` | `FIN_SENT` ends the grants | Bytes up to `sent` are never held, and `send_window` offers a segment beyond the last write. |
| `clamp` | `FIN_SEEN` ends the credit | A segment that is sent again has the sender's old grant, and at worst the receiver's trickle. |
| `clamp` | `RESET_CAME` | It counts only once no socket is found. |
| `clamp` | what a signal has told; `HELD_ROOM` | A sender that stands pings, or probes the window. |

**Cost.** None.

**Test.** `TestProgramsSeeWhatTheyWouldInPlainTCP` in `internal/agent/inplace/external` plays 400 seeded pairs of programs in plain TCP, with an external server and between two agents, and demands the same bytes and endings. It does so over queues that refuse every third FIN, over loss, and over reordering. A short queue alone did not show the bug in 400 plays, and refused FINs showed it once. With units of 8 KB at the server, over ten plays fail without the fix.
