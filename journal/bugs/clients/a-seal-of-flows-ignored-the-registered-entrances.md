# A seal of flows ignored the registered entrances (K61, in part)

2027-01-06

**Found by.** It was what [K60's fix](a-seal-of-flows-hid-a-lost-connection.md) left open.

**How it showed.** A job registered a coflow for connections, and wrote to a tunnel while no leader heard its hosts. It, or another job with the same name, sealed the coflow with flows alone. The coflow was complete, and the server had read nothing.

**Cause.** Such a seal asked no host. Yet the log often knew whom to ask: both blocks, Spark, `forward` and the agent's `/v1/register` name their host as an *entrance* when they register, and get no ticket before that is durable.

**Fix.** The registry turns a seal of flows alone into one with `tunnels` that names the registered entrances, if there are any. It already added them to a seal that names hosts. The same seal again is still a retry.
Refusing such a seal would be as safe, but would leave a job of streams unable to end a coflow whose name it shares.

**What is left (K61).** A ticket also opens connections on hosts that no registration names, as with `forward --ticket-file` after `register`. A seal of flows still misses those if the leader has not heard of them. Three cures were thought through, and none is built:

- Asking every host lets one dead host stop all coflows of streams.
- Having the entrance tell the log first breaks the promise that a tunnel opens without a coordinator.
- A ticket that says whether it may open connections is sound. But it changes the signed format, and refuses every job that now hands a plain ticket to a tunnel, a pool or a claim. A name that is registered both ways would need two tickets.

**Cost.** Such a coflow now waits for its entrances' agents, and fails if one of those hosts has rebooted, like any coflow of connections. Its open tunnels are waited for, and no longer reset. Coflows with no registered entrance pay nothing.
No format has changed, but the seal's command does more than it did, so members of earlier builds of protocol 10 must not run beside this one. A seal that such a build has put into a snapshot stays as it is.

**Tests.** `TestASealOfFlowsAloneWaitsForARegisteredEntrance` in `internal/agent/tunnel`, and `TestASealOfFlowsTakesInTheRegisteredEntrances` in `internal/coordinator/registry`. `TestASealOfFlowsAloneHidesNoConnectionOfUnheardHosts` is still expected to fail.
