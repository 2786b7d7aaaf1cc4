package inplace_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// reconnect opens a connection with the addresses of one that has been reset.
func (b *testbed) reconnect(old pair) pair {
	dialer := net.Dialer{LocalAddr: old.client.LocalAddr()}
	var conn net.Conn
	b.eventually("the client's port is free", func() bool {
		return b.network.On(old.from, func() (err error) {
			conn, err = dialer.DialContext(b.ctx, "tcp", old.client.RemoteAddr().String())
			return err
		}) == nil
	})
	p := pair{conn.(*net.TCPConn), must(b.servers[old.to].Accept()).(*net.TCPConn), old.from, old.to}
	b.check(p.server.SetDeadline(time.Now().Add(30 * time.Second)))
	b.Cleanup(p.close)
	return p
}

func TestALaterConnectionIsNotTakenForOneWhoseResetWentUntraced(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.untraceCloses(0, 1)
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	const written = 1000
	must(p.client.Write(make([]byte, written)))
	must(io.ReadFull(p.server, make([]byte, written-1)))
	b.check(p.server.Close())
	if _, err := io.ReadAll(p.client); err == nil {
		t.Fatal("a close with a byte unread has reset nothing")
	}
	b.check(p.client.Close())

	later := b.reconnect(p)
	b.seal(cf)
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	if b.stateWithin(cf, 2*time.Second) == allRead {
		t.Error("the coflow is complete, and its last byte was never read")
	}
	if ended := must(b.job.Cancel(b.ctx, cf.ID, "given up")); ended.Service > written {
		t.Errorf("the coflow has sent %d bytes, and its count is %d", written, ended.Service)
	}
	b.transfer(later.client, later.server, coflow.MB)
	b.expectNothingLeft()
	b.transfer(later.client, later.server, coflow.KB)
}

func TestACoflowEndsThoughTheResetOfAClosedSocketGoesUntraced(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*testbed, pair){
		"the reset leaves": func(b *testbed, p pair) {
			must(p.client.Write([]byte("upload")))
			must(p.server.Read(make([]byte, 1)))
			p.server.Close()
			p.client.Close()
		},
		"the reset answers a FIN": func(b *testbed, p pair) {
			p.server.SetLinger(0)
			b.duringCut(func() {
				must(p.client.Write([]byte("upload")))
				p.close()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			must(b.caller(1).InPlace(b.ctx))
			b.untraceCloses(0, 1)
			cf := b.register()
			end(b, b.claim(b.connect(0, 1), cf))
			b.expectFailure(cf, "in place")
			if !t.Failed() {
				b.expectNothingLeft()
			}
		})
	}
}
