# A damaged ACK was repeated with a good checksum (T32)

2027-01-05

**Found by.** An independent reader.

**How it showed.** A review suspected it, and a test showed it: after one lost segment and one ACK with a wrong number and a wrong checksum, none of 100 kB ever arrived.

**Cause.** The kernel's program sees a segment before TCP has checked it, and noted its ACK. The agent repeats the newest ACK to open a window, so TCP discarded bytes that its peer never had.

**Fix.** The program notes nothing of a segment until it has verified the checksum, unless the card or the kernel has vouched for that.

**Cost.** On a card that verifies no checksums, those of watched connections are taken twice.

**Test.** `TestADamagedAckIsNeverRepeated` in `internal/agent/inplace`.
