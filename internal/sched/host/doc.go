// Package host is the core of an agent: two gates, the flows through them, a lease, and the reports that renew it.
// It deals in offsets and never sees payload. The daemon and the simulator each give it a Shell, feed it messages and
// calls, and then call Step.
//
// # Who gets the next byte
//
// A byte needs its sender's egress port and its receiver's ingress port. Each has a gate, which ranks the port's flows
// (package gate) by the same rules (package policy). The two hosts match their choices with the messages of wire/peer.go:
//
//  1. The sender has its best flows ask for credit, up to a window (ask.go).
//  2. The receiver gives credit to the best flow that asks, as fast as its port allows (credit.go).
//  3. The sender sends a frame for that credit when its own port has room (ask.go).
//
// Once in each gate.ReviewPeriod the host also looks at every flow, to deal the slice, to probe coflows that make no
// progress, and to time flows out.
//
// # When a lease expires
//
// A host starts at the floor, and returns there when its lease runs out (lease.go). Its gates then serve half of each
// port, and no flow faster than twice the slice. No flow fails or waits for a leader. Flows still open, coflows still fall
// through the queues by what the host and its peers have counted, and the slice and the probes go on. The next lease lifts
// the floor.
//
// # Files
//
// The host:
//
//	host.go      the Shell, Step and the review
//	lease.go     taking a lease, the floor, and observing
//	tuning.go    the constants, with their reasons
//	stats.go     figures for metrics
//
// The life of flows and coflows:
//
//	flow.go      what both ends of a flow have
//	send.go      the sending end and its phases
//	receive.go   the receiving end and its phases
//	peer.go      messages in and out; package health judges the peers
//	abort.go     errors on the wire, and how they get there; damage.go has bad checksums
//	coflow.go    a coflow on this host: which flows it admits, and how it ends
//	outcome.go   how past flows ended, for peers that come late
//
// Scheduling:
//
//	ask.go       the sender's half
//	credit.go    the receiver's half
//	lane.go      flows in place, and the budgets that the kernel spends; lanesend.go and lanereceive.go have the halves
//	standinggrant.go  grants for bytes that a program has yet to write
//	window.go    fitting windows to RTTs and queues; outside.go notices other traffic on the link
//	congestion.go  keeping congested paths apart from the others
//	rack.go      the slice of a rack's uplink
//	meter.go     keeping opens, aborts and tiny frames to a part of the port
//	progress.go  probes, and whether readers read
//	gossip.go    a coflow's buffered bytes, and telling peers of its busiest port
//	inferred.go  ranking the traffic that nobody claims, whose bursts package burst finds
//
// Telling the leader:
//
//	report.go    what a report holds; pace.go decides when one is sent
//	usage.go     the bytes of coflows that are not registered
//	busy.go      the network's part of a coflow's time
//	acks.go      the flows that have been delivered, which package acklog keeps
//	marks.go     attained service, which package counts keeps; package quota paces both
//	finalcounts.go  the marks of coflows that have ended
//	connections.go  tallies, which tell whether every connection has ended well
//	saved.go     what the next agent takes over
//
// The reasons are in journal/decisions/reading-the-data-path.md, journal/decisions/the-brake.md and
// journal/decisions/catching-up.md.
package host
