// Package host is the core of an agent: two gates, the flows through them, a lease, and the reports that renew it.
// It deals in offsets and never sees payload. The daemon and the simulator each give it a Shell, feed it messages and
// calls, and then call Step.
//
// # Who gets the next byte
//
// A byte needs its sender's egress port and its receiver's ingress port. Each has a gate, whose First returns the best
// of the port's flows (package gate) by the same rules (package policy). The two hosts match their choices with the
// messages of wire/peer.go:
//
//  1. sendScheduler.askForCredit has the sender's best flows ask for credit, up to a window.
//  2. creditScheduler.giveCredit gives it to the best flow that asks, as fast as the receiver's port allows.
//  3. sendScheduler.sendFrames sends a frame for that credit when the sender's port has room.
//
// Once in each gate.ReviewPeriod the host also looks at every flow, to deal the slice, to probe coflows that make no
// progress, and to time flows out.
//
// # When a coflow is complete
//
// No host decides that. Each reports two kinds of evidence, from which the leader does, in verdict.Decide:
//
//   - Receiver.Confirm says that a reader has taken a stream's last byte. Acks keeps that acknowledgement.
//   - Connections keeps a tally of the connections that are open, and of the worst way in which one has ended.
//     That can delay an ending, or make it a failure. Only the job's word makes it a completion.
//
// The verdict comes back in a lease, and Host.endCoflow acts on it.
//
// # When a lease expires
//
// A host starts at the floor, and returns there when its lease runs out (package lease). Its gates then serve half of each
// port, and no flow faster than twice the slice. No flow fails or waits for a leader. Flows still open, coflows still fall
// through the queues by what the host and its peers have counted, and the slice and the probes go on. The next lease lifts
// the floor.
//
// # Parts
//
// Each part may use those that are listed after it, and no other.
//
//	Host             time (host.go), messages (peer.go), leases (lease.go), what ends flows on both ports (ending.go, life.go)
//	Kernel           the room that is lent to the kernel between steps, and its floor (kernel.go)
//	reporter         what goes into a report (report.go, rows.go, finalcounts.go)
//
//	Externals        flows whose far end has no agent (external.go)
//
//	Sender           outbound flows and their phases (send.go), and their small messages (notice.go)
//	aborts           telling receivers of flows that were given up (abort.go)
//	doubter          holding back the flows of a coflow that may have ended (doubt.go)
//	sendScheduler    asks and frames (ask.go; lanesend.go, brieflane.go and twins.go for flows in place)
//
//	Receiver         inbound flows and their phases (receive.go), bad checksums (damage.go), slow paths for people to see (delays.go)
//	prober           whether readers read, and probes (progress.go, naps.go, probepace.go)
//	creditScheduler  credit (credit.go; lanereceive.go for flows in place)
//
//	lifecycle        a coflow's books, when a flow begins or ends on either port (lifecycle.go)
//	lanePort         what the kernel has done on one port (lane.go, lanetrace.go)
//	standingAccount  its grants for bytes that a program has yet to write (standinggrant.go)
//	hostPort         keeping one gate in step with its flows (port.go)
//	window           fitting its windows to RTTs and queues (window.go)
//
//	Connections      tallies and holds (connections.go)
//	Acks             delivered flows and retries (acks.go), and what the next agent takes over (saved.go)
//	Counts           attained service (counts.go)
//	Coflows          the table of coflows (coflows.go), and their ranks (gossip.go, inferred.go)
//	network          peers, and the way out for messages (network.go)
//
// The parts share the records of a flow (flow.go) and of a coflow (coflow.go). What needs neither has a package of its own
// below this one. The constants are in tuning.go, and the figures for metrics in stats.go.
//
// The reasons are in journal/decisions/dividing-the-host.md, journal/decisions/reading-the-data-path.md,
// journal/decisions/the-brake.md and journal/decisions/catching-up.md.
package host
