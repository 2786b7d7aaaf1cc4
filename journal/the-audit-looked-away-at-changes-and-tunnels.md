# The audit looked away at changes of settings, and gave tunnels a second (A60 to A62)

2027-01-05

**How it showed.** An independent reader planted three faults that the audit missed.

- **A60.** A port granted 120% of its capacity in 100 ms, and the slice was changed in between. The audit began its windows afresh at each change of a capacity or the slice, though `port_capacity` has no exception.
- **A61.** A coflow was shown complete 10 ms before a real program read its tunnel's last bytes. The audit allowed a second for that.
- **A62.** An agent ignored a lower slice. The audit held a host to a lower slice or capacity only once the host itself said that it had taken that up.

**Fix.** A window that spans a change now answers to the higher of the two capacities, and its part after the change to the new one.
A host whose leases still show the higher value, once it has had a leader for a second, breaks `port_capacity` or `floor`.

The second is gone. It had also covered for the benchmark's reader, which noted bytes only after it had read them, when an agent may rightly have acknowledged them.
That reader now peeks at the bytes, notes them, and only then takes them from its socket.

**Cost.** The benchmark's reader of tunnels and of connections in place copies each byte twice.

**Tests.** `TestAWindowThatSpansAChange`, `TestAHostThatIgnoresALoweredLimit` and `TestCompleteWhileSomethingDelivers` in `internal/lab/audit`, and `TestAReaderNotesBytesBeforeItsSocketLosesThem` in `internal/lab/load`.
