package agent

import (
	"log/slog"

	"github.com/shufflefair/shufflefair/internal/agent/directory"
	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/agent/turns"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// peerLinks dials, accepts, feeds and drops an agent's links.
type peerLinks struct {
	*loop
	owner       linkOwner
	node        *config.Node[config.Host]
	incarnation uint64
	dialer      handshake.DialFunc
	warmLinks   int // see Options.WarmLinks
	turns       turns.Queue
	handshakes  *connlimit.Handshakes // of the connections that are accepted
	peerLimiter *connlimit.Limiter
	log         *slog.Logger

	// The loop's lock guards all that follows.
	linkTable
	hangups   []*hangup
	payload   bufchain.Chain // scratch: that of the frame that is being queued
	directory *directory.View
	counts    *Counts
}

// A linkOwner is all that links need of their agent.
type linkOwner interface {
	// These are called with the lock held.
	receive(peer coflow.Host, f *peerFrame) error
	hearHangup(peer coflow.Host, key coflow.FlowKey)
	hearCustodian(peer coflow.Host, m *wire.Message)
	preventSecondDial(l *link, open *wire.Message)
	tellLinked(l *link)
	checkPeersLife(theirs coflow.Life) error

	// These are called without it.
	arenaOf(peer coflow.Host, key coflow.FlowKey) *bufchain.Arena
	tellUnreachable(peer wire.HostEntry, why error)
	takePeersDirectory(peer coflow.Host, encoded []byte)
}
