# The audit gave tunnels a second (A61)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader planted a coflow that was shown complete 10 ms before a real program read its tunnel's last bytes, and the audit passed it.

**Cause.** The audit allowed a second for that. It covered for the benchmark's reader, which noted bytes only after it had read them, when an agent may rightly have acknowledged them.

**Fix.** The second is gone. That reader now peeks at the bytes, notes them, and only then takes them from its socket.

**Cost.** The benchmark's reader of tunnels and of connections in place copies each byte twice.

**Tests.** `TestCompleteWhileSomethingDelivers` in `internal/lab/audit`, and `TestAReaderNotesBytesBeforeItsSocketLosesThem` in `internal/lab/load`.
