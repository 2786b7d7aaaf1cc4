# The audit looked away at changes of settings, and gave tunnels a second (A60, A61)

2027-01-05

**How it showed.** An independent reader planted two faults in records, and the audit missed both.

- **A60.** A port granted 120% of its capacity in 100 ms, and the slice was changed in between. The audit began its windows afresh at each change of a capacity or the slice, though `port_capacity` has no exception.
- **A61.** A coflow was shown complete 10 ms before a real program read its tunnel's last bytes. The audit allowed a second for that.

**Fix.** A window that spans a change now answers to the higher of the two capacities, and its part after the change to the new one.

The second is gone. It had also covered for the benchmark's reader, which noted bytes only after it had read them, when an agent may rightly have acknowledged them.
That reader now peeks at the bytes, notes them, and only then takes them from its socket.

**Cost.** The benchmark's reader of tunnels and of connections in place copies each byte twice.

**Tests.** `TestAWindowThatSpansAChange` and `TestCompleteWhileSomethingDelivers` in `internal/lab/audit`, and `TestAReaderNotesBytesBeforeItsSocketLosesThem` in `internal/lab/load`.
