# The audit took a host's word for its slice (A62)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader planted an agent that ignored a lower slice, and the audit passed it.

**Cause.** The audit held a host to a lower slice or capacity only once the host itself said that it had taken that up.

**Fix.** A host whose leases still show the higher value, once it has had a leader for a second, breaks `port_capacity` or `floor`.

**Cost.** None.

**Tests.** `TestAHostThatIgnoresALoweredLimit` in `internal/lab/audit`.
