# Naps diluted a wide slice at the floor (G64)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader drew random readers that nap, to try [G25's fix](one-short-nap-cost-a-share.md) in the simulator. At the floor with a slice of 30 or 40%, a tenant was short in 14 runs of 50, by up to 44 s of its share.

**Cause.** A flow is suspect for as long as its reader naps. A port that cannot carry the slice twice counts suspect flows as healthy, which was meant for noisy hosts. So a heavy tenant diluted the others while it slept.

**Fix.** Such a port grades a napping flow as faulty. It then lessens no other's share, and is served last.

**Cost.** On such a port, a reader that was only kept from its processor is taken for one that naps, for as long as that lasted.

**What remains (G65).** Four of those 50 runs are still short, by up to 3.4 s. With a slice of up to 25% and a lease, so are some in which several readers of a far heavier tenant nap together for most of the time.
The gates know for how long each flow napped, and not when. By our reading, they therefore take such a tenant for backlogged more often than it is. Keeping nappers suspect for longer would bring G25 back.

**Tests,** in `internal/lab/sim`. `TestTheShareBesideNapsAtTheFloorWithTheWidestSlice`, and for what remains `TestTheShareBesideReadersThatNapTogether`.
