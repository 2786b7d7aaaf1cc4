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

// IsRealTime reports whether the first host's agent says that it runs in real time.
func (c *Cluster) IsRealTime() bool {
	status, _ := stream.PriorityOf(stream.Unix(c.Socket(0)), time.Minute) // An agent that does not answer fails the run anyway.
	return status.RealTime
}
