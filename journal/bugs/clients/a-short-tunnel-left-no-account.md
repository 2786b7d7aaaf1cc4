# A short tunnel left no account (A91)

2027-01-06

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** A tunnel of less than 200 ms ended just as the link between its agents was cut. Both programs had read everything. The exit's agent was killed later in that cut, and the coflow failed.

**Cause.** An exit kept [accounts](../endings/a-tunnel-ended-unheard-and-its-exit-died.md) only of tunnels that had lasted 200 ms, and took a shorter one for settled. But nothing answers the exit's last acknowledgement, so it cannot know whether the entrance has heard it.

**Fix.** The exit also keeps an account of a tunnel that ends sooner, under the same conditions: the server has ended its stream, and has been shown the end of the client's. Standing coflows never fail, and so get none.
Such *brief* accounts are many, so they have a bound of their own, 8,192, and crowd out no others.

**What is left.** An exit that finishes over 8,192 short tunnels between the end of this one and the entrance's question has forgotten it. The coflow then fails as before.

**Cost.** Each short tunnel adds about 90 bytes to the exit's ledger, for which no program waits. The accounts take up to 0.6 MB there, which are written again whenever the ledger is compacted. They have the new field `Brief`, which an older agent skips.

**Tests.** `TestAShortTunnelThatEndedInACutFailsNothingWhenItsExitsAgentDies` in `internal/agent/tunnel`, and `TestBriefAccountsCrowdOutNoOthers` in `internal/agent`.
The first now reads on to the end of the request, and not only to its last byte. If the cut falls between the two, the coflow fails rightly.
