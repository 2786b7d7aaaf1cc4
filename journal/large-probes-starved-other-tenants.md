# Large probes starved other tenants (T90)

2027-01-05

**How it showed.** An independent reader gave one tenant 200 coflows in place on a port of 4 Mbps. Another tenant got a sixth of its share, and stood still for 2.8 s. Some coflows of the crowd never moved at all.

**Cause.** [The fix of T10](connections-in-place-overfilled-their-ports.md) made a connection's probe 2 KB. Probes went before all else, in the fixed order of peers and coflows, which is harmless only while they cannot fill a port.

**Fix.** A large probe goes behind the tiny ones and the overdue slice, in order of arrival. The further probes of one segment keep the first one's place, and a coflow that already has some waiting goes behind others.

**Cost.** A large probe waits for the overdue slice. When probes overfill a port, all of their coflows are late, where before some were on time and the others stood still (T91).
With window units of 16 KB a coflow can still stall beside a crowd (T92).

**Test.** `TestACrowdOfProbesStarvesNoOtherTenant` in `internal/agent/inplace`.

**What held.** The same reader kept 320 connections waiting for 14 s, with and without head starts: closed with bytes held, with `sendfile`, `TCP_CORK`, Nagle, keep-alives, `IP_RECVERR` and a `TCP_USER_TIMEOUT` of 2 s.
That ran with `tcp_retries2` at 3, under CUBIC and BBR, over a tun device, and across an agent's death. Every byte arrived, with a clean end.
