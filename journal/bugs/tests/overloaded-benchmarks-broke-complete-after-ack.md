# Overloaded benchmarks broke `complete_after_ack` (T341, T360)

2027-01-09

**Found by.** The built-in audit, in [two runs on busy cores](../../measurements/targets-of-the-kernel-path.md) and [one on 1,000 hosts](../../measurements/a-thousand-hosts-in-place.md#1000-hosts).

**What was kept.** No record of any of the three, but only the journal's words. All that follows is from reading.

**T341.** In one run a coflow *failed*. The benchmark had closed a connection with bytes unsent, [which was repeated and mended](../../decisions/a-process-for-each-host.md): the product was right. The other run had run out of files too, which is that cause's trigger, but only its verdict is known.

**T360.** The audit lists the ten *earliest* breaches, and those were failures, from 33 s on. So it saw no false completion before then. Of the other 1,990 nothing is known.
That check takes only an injected fault for the cause of a failure. With none injected, it must report every failed coflow, even one whose own job has reset its connections. So those breaches show nothing against the product.
The load generator has a time-out of 30 s for its silent timekeeper, after which a host that has finished its part leaves. That fits the 33 s. But overload can also break links, and we cannot tell the two apart.

**Fix.** None. No breach of which anything is known was a false `complete`. Neither the collapse nor the unlisted breaches are traced.

**Later.** The collapse [was repeated on 252 hosts and traced](../in-place/signals-kept-the-network-full.md), with no hot driver and no generator leaving.

**Test.** None. The run took 250 machines, and no record says what to stage. For the stalls, [the simulator was tried](../scheduling/coflows-stall-on-crowded-cores.md) with agents that lack processor time. `complete_after_ack` held in each of those runs.
