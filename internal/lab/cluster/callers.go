package cluster

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

// callsAtOnce is how many connections a program keeps to its agent's API.
const callsAtOnce = 32

// WarmCallers returns a Caller for each host of a cluster that is in a Network. They keep their connections until ctx ends, as
// a program that makes many calls does, and follow an agent through its restarts.
func (c *Cluster) WarmCallers(ctx context.Context) (callers []tunnel.Caller) {
	for host := range c.options.Hosts {
		transport := &http.Transport{MaxConnsPerHost: callsAtOnce, MaxIdleConnsPerHost: callsAtOnce}
		transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			address, err := c.TunnelAPI(host)
			if err != nil {
				return nil, err
			}
			return c.options.Network.Dial(ctx, host, address)
		}
		context.AfterFunc(ctx, transport.CloseIdleConnections)
		callers = append(callers, tunnel.Caller{API: tunnel.DefaultAPI, HTTP: &http.Client{Transport: transport}})
	}
	return callers
}

// IsRealTime reports whether the first host's agent says that it runs in real time.
func (c *Cluster) IsRealTime() bool {
	status, _ := stream.PriorityOf(stream.Unix(c.Socket(0)), time.Minute) // An agent that does not answer fails the run anyway.
	return status.RealTime
}
