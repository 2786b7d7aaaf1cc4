package cluster

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// stallEvery is how often a Delay stalls the open connections. The gap leaves a client the time to give up on them, and
// to get some answers over new ones.
const stallEvery = 4 * time.Second

// A Delay stands between a client and the coordinators. Between Hold and Release it stalls the client's connections
// again and again. What is written to a stalled connection is delivered at the release, as by TCP after a cut, even if the
// client has closed the connection.
type Delay struct {
	mu      sync.Mutex
	holds   int
	open    map[*delayed]bool
	stalled []*delayed
	timer   *time.Timer
}

// DelayedAdmin returns a client with the administrator's token, whose requests the Delay can hold up.
func (c *Cluster) DelayedAdmin() (*client.Client, *Delay, error) {
	d := &Delay{open: map[*delayed]bool{}}
	made, err := client.New(client.Config{
		Coordinators: c.Config.APIAddresses(), Token: c.Secrets.AdminToken, CA: c.Secrets.Authority.PEM(), Dial: d.dial,
	})
	if err != nil {
		return nil, nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clients = append(c.clients, made)
	return made, d, nil
}

// Hold starts to stall connections.
func (d *Delay) Hold() {
	d.mu.Lock()
	d.holds++
	d.mu.Unlock()
	d.stall()
}

func (d *Delay) stall() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.holds == 0 {
		return
	}
	for conn := range d.open {
		conn.stall()
		d.stalled = append(d.stalled, conn)
	}
	clear(d.open)
	if d.timer != nil {
		d.timer.Stop()
	}
	d.timer = time.AfterFunc(stallEvery, d.stall)
}

// Release undoes one Hold, and delivers all that has been held up.
func (d *Delay) Release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.holds--
	for _, conn := range d.stalled {
		if conn.deliver() {
			d.open[conn] = true
		}
	}
	d.stalled = nil
}

func (d *Delay) dial(ctx context.Context, network, address string) (net.Conn, error) {
	raw, err := sock.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	conn := &delayed{Conn: raw}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[conn] = true
	return conn, nil
}

// A delayed connection keeps what is written to it while it is stalled.
type delayed struct {
	net.Conn
	mu     sync.Mutex
	held   *bytes.Buffer // nil unless the connection is stalled
	closed bool
}

func (c *delayed) stall() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = new(bytes.Buffer)
}

func (c *delayed) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.held != nil:
		return c.held.Write(p)
	}
	return c.Conn.Write(p)
}

func (c *delayed) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.held != nil {
		return c.Conn.SetReadDeadline(time.Now()) // the client's reader must see an end, though the socket stays
	}
	return c.Conn.Close()
}

// deliver sends what was held, and reports whether the client still uses the connection.
func (c *delayed) deliver() (inUse bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.Conn.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = c.held.WriteTo(c.Conn) // the coordinator may have given up on the connection, as it would after a real cut
	_ = c.Conn.SetWriteDeadline(time.Time{})
	c.held = nil
	if c.closed {
		time.AfterFunc(time.Second, func() { c.Conn.Close() }) // closing at once could reset it before it has been read
	}
	return !c.closed
}
