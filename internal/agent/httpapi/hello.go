package httpapi

import (
	"context"

	"github.com/shufflefair/shufflefair/client"
)

// A greeting may name a server on this host, to learn at once whether other hosts' tunnels will reach it.
type greeting struct {
	Host string `json:"host"` // as those hosts will name it
	Port uint16 `json:"port"`

	Diagnose bool `json:"diagnose"` // The doctor asks why connections in place run unscheduled.
}

func (s *Server) hello(ctx context.Context, caller *client.Client, g greeting) (any, error) {
	if g.Host != "" || g.Port != 0 {
		if err := s.Tunnels.CheckServer(ctx, podOf(ctx), g.Host, g.Port); err != nil {
			return nil, err
		}
	}
	ports := []object{}
	for _, r := range s.node.TunnelPorts {
		ports = append(ports, object{"first": r.First, "last": r.Last})
	}
	answer := object{"host": s.node.Self.Name, "ports": ports, "in_place": s.Tunnels.InPlace(ctx, g.Diagnose), "pool_offsets": true}
	answer["encrypt_payload"] = s.node.EncryptPayload
	if caller != nil {
		s.home.Expect(credentialOf(ctx))
		ticket, err := s.standingTicket(ctx, caller)
		if err != nil {
			return nil, err
		}
		answer["standing_ticket"] = ticket
	}
	if len(ports) > 0 { // This comes last. A new agent may still be loading its programs, which must not use up the leader's time.
		answer["guard"] = s.Tunnels.Guard()
	}
	return answer, nil
}
