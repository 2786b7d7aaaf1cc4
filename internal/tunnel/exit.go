package tunnel

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/stream"
)

// exit serves a connection that another host has sent here.
func (s *Service) exit(key coflow.FlowKey, from string, h header) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	if err := s.connect(ctx, cancel, key, from, h); err != nil {
		s.log.Debug("a tunnel broke", "flow", key, "from", from, "err", err)
		cancel(err)
		s.agent.Refuse(key, err.Error())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.exits, key)
}

func (s *Service) connect(ctx context.Context, cancel context.CancelCauseFunc, key coflow.FlowKey, from string, h header) error {
	ticket, release, err := s.admit(h.ticket)
	if err != nil {
		return err
	}
	defer release()
	if ticket.Coflow != key.Coflow {
		return &Error{BadToken, "the ticket is for another coflow"}
	}
	if !s.node.TunnelPorts.Contains(h.port) {
		s.log.Warn("refused a tunnel to a port that is not allowed", "port", h.port, "from", from, "tenant", ticket.Tenant, "coflow", key.Coflow)
		return &Error{PortNotAllowed, fmt.Sprintf("%s takes no tunnels to port %d: ask the operator to add it to tunnel_ports", s.node.Self.Name, h.port)}
	}
	// The dial gives up before the entrance does, so that the target gets the blame.
	dialer := net.Dialer{Control: resetOnClose, Timeout: handshakeTimeout / 2}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(s.ownHost(), strconv.Itoa(int(h.port))))
	if err != nil {
		return &Error{TargetFailed, err.Error()}
	}
	defer conn.Close()

	wayBack := newFlowID()
	in, err := s.session.Receive(ctx, stream.Flow{Ticket: h.ticket, ID: key.Flow}, true)
	if err != nil {
		return err
	}
	watch(in, cancel)
	back, err := s.session.Send(ctx, stream.Flow{Ticket: h.ticket, ID: wayBack}, from, header{answers: key.Flow}.String())
	if err != nil {
		return err
	}
	watch(back, cancel)
	var meantFor coflow.FlowID
	if err := binary.Read(in, binary.BigEndian, &meantFor); err != nil {
		return err
	} else if meantFor != wayBack {
		return &Error{PeerUnreachable, "the agent of " + s.node.Self.Name + " has restarted"}
	}
	return splice(ctx, cancel, &socket{conn: conn.(*net.TCPConn), fault: TargetFailed}, in, back)
}
