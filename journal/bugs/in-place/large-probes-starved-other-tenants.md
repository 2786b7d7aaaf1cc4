# Large probes starved other tenants (T90)

2027-01-05

**Found by.** An independent reader.

**How it showed.** An independent reader gave one tenant 200 coflows in place on a port of 4 Mbps. Another tenant got a sixth of its share, and stood still for 2.8 s. Some coflows of the crowd never moved at all.

**Cause.** [The fix of T10](connections-in-place-overfilled-their-ports.md) made a connection's probe 2 KB. Probes went before all else, in the fixed order of peers and coflows, which is harmless only while they cannot fill a port.

**A first fix was incomplete.** It put large probes behind the overdue slice, in order of arrival. Its test still failed now and then. That was blamed on T91, and the test was weakened to half the share, with no check of progress.
Both were wrong. With its assertions restored, and six copies on four cores, the test failed in 28 of 36 runs, with stalls of up to 5 s. Traces showed the first of these, and reading the others:

- A probed flow that had any overdue bytes still went first, in the fixed order, and for a whole probe. A crowd's flows all have a few such bytes.
- A sender that had no room for a large probe kept 32 bytes of it, which went before the slice, and asked again at once.
- Probes' credit filled the sender's window for the slice.
- The room that is kept for a crowd's unused grants, up to 75% of a port, could leave less than a wide slice.

**Fix.** Overdue bytes go by the slice's order whether their flow is probed or not, and take no others with them. A large probe goes back whole, and counts in a lower class of the window.
Kept room always leaves the slice. Large probes wait in a queue for each tenant, and every second one goes to the tenants in turn.

**Cost.** With a slice over about 17%, less room may be kept in front of overdue bytes than unused grants could take. If those all left within 100 ms, the port would exceed its capacity by credit that its senders already held. That did happen, and [has been mended](a-wide-slice-took-the-room-of-a-burst.md).

**Tests.** `TestACrowdOfProbesStarvesNoOtherTenant` in `internal/agent/inplace`, with its first assertions. In `internal/sched`: `TestAFewReservedBytesTakeNoLargeProbePastTheSlice`, `TestALargeProbeWaitsForNoOtherTenantsCrowd`,
`TestACrowdsUnusedGrantsShutOutNeitherTheSliceNorTheProbes` and `TestALargeProbeThatFindsNoRoomGoesBackWholeAndIsAskedForAgain`.

**What held.** The same reader kept 320 connections waiting for 14 s, with and without head starts: closed with bytes held, with `sendfile`, `TCP_CORK`, Nagle, keep-alives, `IP_RECVERR` and a `TCP_USER_TIMEOUT` of 2 s.
That ran with `tcp_retries2` at 3, under CUBIC and BBR, over a tun device, and across an agent's death. Every byte arrived, with a clean end.
