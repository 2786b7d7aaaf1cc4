package external_test

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// These tests show open bugs of external connections.

// At the cap, these answers would take a minute.
func TestConnectionsThatAListedMachineOpensKeepToTheCap(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZW2", Symptom: "the answers took only", Parallel: true}) {
		return
	}
	const limit, size, connections = coflow.Mbps / 10, 50 * coflow.KB, 15
	b := newTestbed(t, setup{edit: func(c *config.Cluster) {
		c.InPlace.External[0].Ports = config.PortRange{First: 1, Last: 65535}
	}})
	b.apply(fmt.Sprintf("[tenants.%s]\ncap = '%s'", cluster.DefaultTenant, must(config.Rate(limit).MarshalText())), false)
	b.await("the cap bound", func() bool {
		return b.together(1, func() error { return b.client(0).get(size / 2) }) > limit.Time(size/4)
	})
	server := netip.AddrPortFrom(b.network.Addr(0), storePort).String()
	var listener net.Listener
	b.check(b.on(0)(func() (err error) {
		listener, err = netns.ListenTCP(server)
		return err
	}))
	defer listener.Close()
	dial := func() (conn net.Conn) {
		b.check(b.on(storeHost)(func() (err error) {
			conn, err = net.Dial("tcp", server)
			return err
		}))
		return conn
	}
	began := time.Now()
	for range connections {
		b.exchange(listener, dial, 1, int64(size))
	}
	if took, least := time.Since(began), limit.Time(connections*size*3/4); took < least {
		t.Errorf("the answers took only %v, want at least %v", took, least)
	}
}
