package connlimit

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type conn struct {
	net.Conn
	closed bool
}

func (c *conn) Close() error         { c.closed = true; return nil }
func (c *conn) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func TestAFloodPushesOutOnlyTheOldestOfItsOwnKind(t *testing.T) {
	d := New(slog.New(slog.DiscardHandler))
	var honest, admitted, oldest, second conn
	d.Admit(&honest).Identify("honest")
	d.Admit(&admitted).Release()
	d.Admit(&oldest)
	d.Admit(&second)
	for range MaxAnonymous - 1 {
		d.Admit(&conn{})
	}
	if !oldest.closed || second.closed {
		t.Errorf("one anonymous too many closed the oldest: %v, and the next: %v", oldest.closed, second.closed)
	}
	var greedy conn
	d.Admit(&greedy).Identify("greedy")
	for range maxPerCaller {
		d.Admit(&conn{}).Identify("greedy")
	}
	if !greedy.closed || honest.closed || admitted.closed {
		t.Errorf("closed the flooder's first: %v, another caller's: %v, one that had left: %v", greedy.closed, honest.closed, admitted.closed)
	}
}

func TestOneAttackCannotHideAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		d := New(slog.New(slog.NewTextHandler(&log, nil)))
		for range 2 {
			for range 1000 {
				d.Refuse("loud", "", nil)
			}
			d.Refuse("sly", "", nil)
			time.Sleep(time.Second)
		}
		if loud, sly := strings.Count(log.String(), "loud"), strings.Count(log.String(), "sly"); loud != 2*maxLogged || sly != 2 || d.Refused() != 2002 {
			t.Errorf("logged %d loud and %d sly, and counted %d", loud, sly, d.Refused())
		}
	})
}

type connFrom struct {
	conn
	address byte
}

func (c *connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IP{10, 0, 0, c.address}} }

// X54
func TestAFloodOfAnonymousConnectionsClosesNoneOfAnotherSource(t *testing.T) {
	d := New(slog.New(slog.DiscardHandler))
	var honest [2 * manyOfOneSource]connFrom
	for i := range honest {
		d.Admit(&honest[i])
	}
	for i := range 3 * MaxAnonymous {
		d.Admit(&connFrom{address: byte(1 + i%2)})
	}
	for i := range honest {
		if honest[i].closed {
			t.Fatalf("the other source lost connection %d", i)
		}
	}
	if d.anonymous.Len() != MaxAnonymous {
		t.Errorf("%d connections are open", d.anonymous.Len())
	}
}
