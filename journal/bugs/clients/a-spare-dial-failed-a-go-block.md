# Q4: A library's spare dial failed a Go block

2027-01-09

**Found by.** An independent tester of the clients.

**How it showed.** In place, eight concurrent GETs through one `http.Transport` failed 69 and 99 of 150 blocks, each with all its answers.

**Cause.** The Transport lets a dial run on when another connection serves its request. The block did not wait for dials, and reset one that ended after the job. In place, any reset is a loss.

**Fix.** The block waits for its dials, and ends a library's spare connection like the others. 150 of 150 blocks now complete. A `Connect` that outlasts its job is still reset, since its server would take an empty stream for an upload.

**Cost.** A block ends only when its slowest dial has.

**Tests.** `TestALibrarysSpareDialFailsNoGoBlock` in `internal/agent/inplace`.
