# A seal of flows alone hid a lost connection (K60)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** A program wrote to a tunnel and closed, and its server read nothing. The job then sealed with `--flows 0` and without `--tunnels`. The connection was reset, and the coflow was complete. So was one whose connection had broken long before.

**Cause.** The leader looked at a coflow's tallies only if its seal said `tunnels`.

**Fix.** Any seal that does not accept broken connections waits for the tallies that the leader has, and fails on a loss. A port that was never used, or a connection that ended well, fails nothing.

**What remains (K61).** Such a seal still asks no host, so it misses a connection of which the leader has not heard. A tunnel opens without a coordinator, on any host that has the ticket. To rule one out, every coflow of streams would have to wait for every host, and one dead host would stop them all. A seal with `tunnels` asks for just that. The other way is to have a job say at registration whether its ticket may open connections, which would change every client. Coflows whose registrations name their entrances [have been mended since](a-seal-of-flows-ignored-the-registered-entrances.md).

**Cost.** A job that falls back from a broken connection to streams must now seal with `tunnels` and `accept_broken`. Coflows without connections pay nothing.

**Tests.** `TestASealOfFlowsAloneHidesNoLostConnection` in `internal/agent/tunnel`, and `TestASealOfFlowsAloneHidesNoConnectionOfUnheardHosts`, which is expected to fail.
