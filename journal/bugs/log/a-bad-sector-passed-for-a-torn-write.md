# A bad sector passed for a torn write (C3)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** With 512 bytes zeroed in the middle of its log, a lone member served 146 of 300 acknowledged registrations and said nothing. `recover` reported success.

**Cause.** After a bad frame the reader looked only for the very next one, and a sector holds several. It then erased the rest. Damage to the last frames could not be told from a torn write at all.

**Fix.** Any later frame proves damage. Checksums have a random salt, so that bytes inside a torn entry cannot pass for such a frame and stop a member after a power cut.
For the end of the log, `log/synced` holds the number of the last frame that was synced. It is written after the sync, so it is never ahead. A log that stops short of it is refused, untouched, by a lone member,
by `recover` and with `--trust-disk`. In a larger cluster it is like an old copy, and catches up once a majority runs without it. A snapshot with no segment beside it is refused too.

**What remains.** The mark is not synced, which would double the cost of a commit. So damage that takes every frame to the end, all of them written in the last 30 s before a loss of power, still looks torn. The other members make up for it. The mark [is synced now](damage-after-a-power-cut-passed-for-a-torn-write.md).

**Cost.** One write of 12 bytes to the page cache for each commit. Segments have new names, which earlier builds refuse.

**Tests.** `TestASpoiltSectorIsNotTakenForATornWrite` in `test/members`; `TestNoSpoiltSectorIsTakenForATornWrite` and `TestAnEntryCannotMakeATornWriteLookLikeDamage` in `internal/consensus/wal`;
the tests of logs that have lost their ends in `internal/consensus/replica`. `TestPowerCutsLoseNothing` in `test/disks` shows that members still start.
