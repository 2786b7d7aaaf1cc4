package cluster

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

// LocalCaller is for a program on the host of the agent with that socket. It follows the agent through its restarts.
func LocalCaller(socket string) tunnel.Caller {
	transport := new(http.Transport)
	transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		address, err := apiBeside(socket)
		if err != nil {
			return nil, err
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return sock.Direct(conn), err
	}
	return tunnel.Caller{API: tunnel.DefaultAPI, HTTP: &http.Client{Transport: transport}}
}

// AgentsStatus adds up what the agents that answer have done since their starts. The priority is the first host's.
func (c *Cluster) AgentsStatus() (sum stream.Status) {
	for host := range c.Config.Hosts {
		status, _ := stream.StatusOf(stream.Unix(c.Socket(host)), 5*time.Second)
		if host == 0 {
			sum.Status = status.Status
		}
		sum.Messages, sum.Steps = sum.Messages+status.Messages, sum.Steps+status.Steps
	}
	return sum
}
