package trust

import (
	"crypto/tls"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Agents resume their TLS sessions, which takes no signature, since one fault can make each of them reopen thousands of
// links. Sessions belong to a keyring. So they end when either node restarts, or changes its certificate or the authorities
// that it trusts. Package tls ends them when a certificate expires. See journal/decisions/reopening-all-links.md.

// sessions are what a node needs to resume.
type sessions struct {
	ticketKey [32]byte // seals the sessions that the node has accepted, which their dialers keep
	dialled   sync.Map // from a coflow.Host to its *lastSession
}

// AgentTLS dials one connection to the agent of a host.
func (n *Node) AgentTLS(host coflow.Host, name string) *tls.Config {
	k := n.current()
	wanted := Identity{Role: Agent, Name: name, Host: host}
	client := n.mutualTLS(wanted.String(), func(id Identity) bool { return id.Role == Agent && id.Host == host && id.Name == name })
	last, _ := k.sessions.dialled.LoadOrStore(host, new(lastSession))
	client.ClientSessionCache = last.(*lastSession)
	client.SessionTicketsDisabled = false
	return client
}

// PeersTLS accepts one connection of another agent.
func (n *Node) PeersTLS() *tls.Config {
	server := n.ServerTLS(Agent)
	server.SessionTicketsDisabled = false
	server.SetSessionTicketKeys([][32]byte{n.current().sessions.ticketKey})
	return server
}

// A lastSession is the cache for one peer. It holds the session encoded, since a parsed certificate is several times larger.
type lastSession struct {
	mu            sync.Mutex
	ticket, state []byte
}

func (l *lastSession) Get(string) (*tls.ClientSessionState, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state, err := tls.ParseSessionState(l.state)
	if err != nil {
		return nil, false
	}
	session, err := tls.NewResumptionState(l.ticket, state)
	return session, err == nil
}

func (l *lastSession) Put(_ string, session *tls.ClientSessionState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ticket, l.state = nil, nil
	if ticket, state, err := session.ResumptionState(); err == nil && state != nil {
		l.ticket = ticket
		l.state, _ = state.Bytes() // Without it, the next handshake is a full one.
	}
}
