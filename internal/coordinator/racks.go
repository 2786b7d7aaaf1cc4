package coordinator

import (
	"context"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func (s adminService) PutRack(ctx context.Context, request *apiv1.PutRackRequest) (*apiv1.PutRackResponse, error) {
	setup, err := s.applyChange(ctx, "set rack "+request.Name, func(old *registry.Setup, change *registry.Configure) error {
		change.Uplinks = old.WithUplink(request.Name, coflow.Rate(request.UplinkMbps)*coflow.Mbps)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, r := range s.showRacks(setup) {
		if r.Name == request.Name {
			return &apiv1.PutRackResponse{Rack: r}, nil
		}
	}
	return &apiv1.PutRackResponse{Rack: &apiv1.Rack{Name: request.Name}}, nil
}

// showRacks has their loads only on the leader.
func (c *Coordinator) showRacks(setup *registry.Setup) (shown []*apiv1.Rack) {
	summary := c.Summary()
	for _, r := range setup.Racks() {
		var crossed [2]coflow.Rate
		var states [2]survey.UplinkState
		if summary != nil {
			crossed, states = summary.Crossed(r), summary.UplinkStates(r)
		}
		shown = append(shown, &apiv1.Rack{
			Name: r.Name, Hosts: uint32(len(r.Hosts)), UplinkMbps: float64(r.Uplink / coflow.Mbps),
			UpMbps: float64(crossed[coflow.Egress] / coflow.Mbps), DownMbps: float64(crossed[coflow.Ingress] / coflow.Mbps),
			Up: apiv1.UplinkState(states[coflow.Egress]), Down: apiv1.UplinkState(states[coflow.Ingress]),
		})
	}
	return shown
}
