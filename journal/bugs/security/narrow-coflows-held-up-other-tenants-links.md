# Many narrow coflows held up other tenants' links (X73)

2027-01-05

**Found by.** An independent reader.

**How it showed.** In a review of [the turns at handshakes](../scheduling/a-thousand-handshakes-kept-each-other-from-ending.md), which went to coflows in rotation. At an agent with no links yet, a tenant with one coflow for each of 2,000 hosts
got 2,000 turns before another tenant's first. That is seconds of handshakes.

**Fix.** Tenants get the turns in rotation, and so do each tenant's coflows.

**Cost.** None.

**Test.** `TestACrowdOfNarrowCoflowsHoldsUpNoOtherTenantsLink` in `internal/agent`.
