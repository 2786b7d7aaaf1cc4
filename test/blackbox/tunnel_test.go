package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/client"
)

// A socket is one end of a tunnel.
type socket struct{ *net.TCPConn }

func (s socket) Abort(string)                  { s.TCPConn.Close() }
func (s socket) Confirm(context.Context) error { return nil }

// Close waits for the far program to close too, as a flow's writer would.
func (s socket) Close() error {
	defer s.TCPConn.Close()
	s.CloseWrite()
	_, err := io.Copy(io.Discard, s.TCPConn)
	return err
}

// A tunnel leads from an entrance on one host to a server on another, until its events are closed.
type tunnel struct {
	near, far *node
	entrance  string
	server    net.Listener
	events    io.Closer
}

func openTunnel(near, far *node, ticket string) tunnel {
	server, err := net.Listen("tcp", far.address(serverPort))
	far.must(err)
	request := fmt.Sprintf(`{"ticket": %q, "host": %q, "port": %d}`, ticket, far.name, serverPort)
	events, err := http.Post("http://"+near.address(tunnelAPIPort)+"/v1/tunnel", "application/json", strings.NewReader(request))
	near.must(err)
	var entrance struct {
		Host string
		Port int
	}
	near.must(json.NewDecoder(events.Body).Decode(&entrance))
	return tunnel{near, far, net.JoinHostPort(entrance.Host, fmt.Sprint(entrance.Port)), server, events.Body}
}

func (t tunnel) connect() (near, far socket) {
	in, err := net.Dial("tcp", t.entrance)
	t.near.must(err)
	out, err := t.server.Accept()
	t.far.must(err)
	return socket{in.(*net.TCPConn)}, socket{out.(*net.TCPConn)}
}

// tunnels has the victim download from h1 to h0, through many connections of one coflow.
func tunnels(h readPattern) func(*cluster, *load) {
	return func(c *cluster, l *load) {
		near := c.hosts[0]
		far := c.hosts[1]
		j := l.newJob(victim, nil)
		j.entrances = []string{near.name}
		j.admit(0)
		t := openTunnel(near, far, j.ticket)
		defer t.server.Close()

		var flows sync.WaitGroup
		var broke atomic.Bool
		for i, x := range h.on(fanIn(wide / 2)) {
			in, out := t.connect()
			x.src = 1
			flows.Go(func() {
				f := j.carry(client.Flow{ID: uint64(i)}, x,
					func(_ context.Context, f *flow, x transfer) error { return j.writePayload(out, f, x) },
					func(ctx context.Context, f *flow, x transfer) error {
						defer in.TCPConn.Close()
						return j.readPayload(ctx, in, f, x)
					})
				if !f.isWhole() {
					broke.Store(true)
				}
			})
		}
		l.workers.Go(func() {
			defer t.events.Close()
			flows.Wait()
			j.sealWith(j.ctx, client.Seal{Tunnels: true, Received: !broke.Load()})
			j.wait()
		})
	}
}
