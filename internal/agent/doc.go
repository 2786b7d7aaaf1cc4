// Package agent is the daemon that runs on every host. It wraps the scheduler's core, package host, in sockets and a
// timer, and moves the payload that the core only counts.
//
// A flow's bytes take this path:
//
//	writer -> session -> source -> link ==> link -> sink -> session -> reader
//	          (the sending host's agent)    (the receiving host's agent)
//
// A session is a client's connection to its local agent, and a link is a connection between two agents. The core decides
// when a source's bytes may leave. The agent stores no payload that it could not fetch again from the writer, so it may
// restart at any moment.
//
// # Concurrency
//
// One mutex guards the core and everything that the core's callbacks touch. Each connection has one goroutine, which
// reads frames and feeds them to the core between lock and unlock. Before that goroutine blocks, it calls stepAndUnlock,
// which has the core stepped, and whatever came of it written. So a message crosses an agent with one wake-up.
//
// # Files
//
//	agent.go      starting and stopping
//	loop.go       the lock and the step of the core; package outbox batches its writes
//	shell.go      the core's callbacks
//
//	session.go    a client's connection
//	source.go     the sending end of a flow; window.go shares memory among sources
//	sink.go       the receiving end of a flow; listener.go offers the flows that have no reader
//	limits.go     what one tenant's clients may use up
//	tunnels.go    the API for package tunnel; inplace.go is the one for package inplace
//	evidence.go   what both tell the leader of connections
//
//	peerlinks.go  the type that has all links, and what it may ask of the agent
//	link.go       a link's life; frames.go reads its frames, and stripes.go spreads it over several connections
//	handshake.go  dialling and accepting; package handshake has TLS and what both ends say first
//	linktable.go  which links there are
//	linkpool.go   opening links ahead of need, closing idle ones, and keep-alives
//	turns.go      when a handshake may begin, by the rotation of package turns
//	directory.go  adopting a new list of hosts and tenants, which package directory indexes
//	interface.go  the network interface's counters
//
// These serve an agent that restarts:
//
//	state.go      the saved settings and directory; catchup.go brings them up to date
//	acks.go       waiting until package acks has saved counts
//	successes.go  waiting until the disk or the log has a flow's success
//	memory.go     where in the machine's memory they are saved
//	met.go        how each end of a flow learns that the other has come
//
// Package receipt lets a reader prove to such an agent what it has had.
//
// The reasons are in journal/decisions/wake-ups.md, journal/decisions/slow-hosts.md, journal/decisions/gathering-messages.md,
// journal/decisions/filling-a-fast-port.md and journal/decisions/observing.md.
package agent
