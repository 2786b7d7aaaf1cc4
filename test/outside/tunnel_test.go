package outside

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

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

// tunnels has the victim download from h1 to h0, through many connections of one coflow.
func tunnels(h habit) func(*cluster, *load) {
	return func(c *cluster, l *load) {
		near, far, j := c.hosts[0], c.hosts[1], l.newJob(victim, nil)
		server, err := net.Listen("tcp", far.address(serverPort))
		far.must(err)
		defer server.Close()
		j.admit(0)
		request := fmt.Sprintf(`{"ticket": %q, "host": %q, "port": %d}`, j.ticket, far.name, serverPort)
		events, err := http.Post("http://"+near.address(tunnelAPIPort)+"/v1/tunnel", "application/json", strings.NewReader(request))
		near.must(err)
		var entrance struct {
			Host string
			Port int
		}
		near.must(json.NewDecoder(events.Body).Decode(&entrance))

		var flows sync.WaitGroup
		for i, x := range h.on(fanIn(wide / 2)) {
			in, err := net.Dial("tcp", net.JoinHostPort(entrance.Host, fmt.Sprint(entrance.Port)))
			near.must(err)
			out, err := server.Accept()
			far.must(err)
			x.src = 1
			flows.Go(func() {
				j.carry(client.Flow{ID: uint64(i)}, x,
					func(_ context.Context, f *flow, x transfer) error { return j.pour(socket{out.(*net.TCPConn)}, f, x) },
					func(ctx context.Context, f *flow, x transfer) error {
						defer in.Close()
						return j.drain(ctx, socket{in.(*net.TCPConn)}, f, x)
					})
			})
		}
		l.workers.Go(func() {
			defer events.Body.Close()
			flows.Wait()
			j.cancel(j.ctx)
		})
	}
}
