# T353: A failed coflow's reader waited for a leader to reset it

2027-01-09

**Found by.** An independent reader of release 0.3.0.

**How it showed.** A reader waited 7.4 s after its coflow had failed, until its host could reach a leader.

**Cause.** The other host had reset its own socket with a segment that never left it. This host heard only that the coflow had ended, and not how.

**Fix.** From then on it repeats its socket's last ACK. A host that has lost its socket answers with a reset.

**Cost.** One segment every 800 ms, until the host hears a leader.

**Tests.** `TestAFailedCoflowResetsAReaderWhoseHostHearsNoLeader` in `internal/agent/inplace`.
