package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
)

// Guard is what /v1/hello says of the agent's means to keep other users from failing a coflow at a tunnel's port.
type Guard struct {
	Enabled bool   `json:"enabled"`
	Reason  string `json:"reason,omitempty"` // This says why it is not.
	Denied  bool   `json:"denied,omitempty"` // The agent lacks a capability.
	Closed  bool   `json:"closed,omitempty"` // For that lack, it opens no port for one user.
	Blind   bool   `json:"blind,omitempty"`  // It is enabled, but the agent cannot see programs die.
}

// Guard says whether this host guards its ports.
func (s *Service) Guard() Guard {
	switch err := s.callers.unavailable(); {
	case s.refusesPorts():
		return Guard{Reason: errUnguarded.Message, Denied: true, Closed: true}
	case errors.Is(err, syscall.EPERM):
		return Guard{Reason: "the agent lacks CAP_BPF or CAP_NET_ADMIN", Denied: true}
	case err != nil:
		return Guard{Reason: err.Error()}
	}
	return Guard{Enabled: true, Blind: deaths.Watch() != nil}
}

func (s *Service) watchDeaths() {
	if err := deaths.Watch(); err != nil {
		s.log.Info("cannot see programs die, which takes CAP_BPF and CAP_PERFMON, so a killed one's tunnel can end cleanly", "error", err)
	}
}

// CheckServer returns why other hosts' tunnels would not reach a server on this host, or nil. A pod's server gets only
// connections in place, for which its port is enough.
func (s *Service) CheckServer(ctx context.Context, pod *inplace.Pod, host string, number uint16) error {
	self := s.node.Self.Name
	port := strconv.Itoa(int(number))
	if !s.node.TunnelPorts.Contains(number) {
		return &Error{PortNotAllowed, fmt.Sprintf("%s takes no tunnels to port %s, since tunnel_ports is %v", self, port, s.node.TunnelPorts)}
	}
	if pod != nil && s.node.EncryptPayload {
		return &Error{NotInPlace, self + " has encrypt_payload, so it takes no claims, and a pod has no tunnels: run on the host's network"}
	} else if pod != nil {
		return nil
	}
	if name, _ := s.names.resolve(ctx, host, s.agent.Hosts()); name != self {
		return &Error{UnknownHost, fmt.Sprintf("tunnels to %q would not come to this host, %s, whose agent is on %s", host, self, s.node.Self.Address)}
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(OwnHost(s.node), port))
	if err != nil {
		return &Error{UnknownHost, fmt.Sprintf("the server does not listen on the address of its host's agent: %v", err)}
	}
	return conn.Close()
}
