// Package gate schedules one port. Every byte through the port is granted here and nowhere else, which makes the
// port's capacity a local fact: a stale lease can make a gate unfair for a moment, but cannot make it grant too much.
//
// # Who gets the next byte
//
// A gate keeps the flows that wait in a priority queue, in the order of policy.Rules.Rank. Its user, package host, runs
// this loop:
//
//	f := g.First(NeedGrant)           // the waiting flow with the lowest rank
//	n := g.Quota(f)                   // at most one frame
//	if g.OpensAt(now, f, n, held) <= now { // the token bucket and the 100 ms window both have room
//		g.Grant(now, f, n)
//	}
//
// The gate passes over the first flow only if its path is congested (congestion.go, yield.go), or its tenant is at its
// cap (cap.go). Everything else in this package only changes ranks:
//
//   - A coflow falls to lower queues as it attains service (coflow.go).
//   - A tenant that has had more than its share ranks lower for a while: the allowance (allowance.go).
//   - A tenant that is behind on its share of the slice has some bytes reserved, which rank above large coflows
//     (slice.go, and share.go for what each flow is due).
//     A minimum is a larger share of that kind (minimum.go).
//   - The large coflows of a tenant that is well behind its weighted share of the port go before the others' (fair.go).
//   - A large coflow ranks just behind its tenant's more urgent ones (urgency.go).
//   - A large coflow ranks higher while it is within the rate that the leader has planned (planned.go).
//   - A probe ranks above all else for a few bytes (Probe, in flow.go).
//
// Review does the work on allowances, shares and urgencies, once in each ReviewPeriod.
//
// # How fast
//
// bucket.go paces the port and enforces its capacity. Without a lease the gate is at the floor, which halves the port's
// rate and limits each flow to twice the slice (floor.go). The order stays the same. tuning.go has all the constants.
//
// The reasons are in journal/decisions/credit.md, journal/decisions/the-slice-by-round-robin.md and
// journal/decisions/committing-the-port.md.
package gate
