package cluster

import (
	"context"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// InPlaceOn returns the settings that have the agents of a network's hosts schedule in place. It needs root.
func InPlaceOn(n *netns.Network) (config.InPlace, error) {
	pins, err := n.Pins()
	return config.InPlace{Interfaces: []string{netns.Interface}, Pins: pins}, err
}

// ScheduleInPlace has the agents in o.Network take claims of connections to some ports. It needs root.
func (o *Options) ScheduleInPlace(ports config.Ports) error {
	inPlace, err := InPlaceOn(o.Network)
	edit := o.Edit
	o.Edit = func(c *config.Cluster) {
		c.TunnelPorts = ports
		c.InPlace = inPlace
		if edit != nil {
			edit(c)
		}
	}
	return err
}

// Caller calls the API of a host's agent as a program on that host does. The cluster must list tunnel ports.
func (c *Cluster) Caller(host int) (tunnel.Caller, error) {
	address, err := os.ReadFile(tunnel.AddressFile(c.Socket(host)))
	caller := tunnel.Caller{API: strings.TrimSpace(string(address))}
	if n := c.options.Network; n != nil {
		dial := func(ctx context.Context, _, address string) (net.Conn, error) { return n.Dial(ctx, host, address) }
		caller.HTTP = &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	}
	return caller, err
}
