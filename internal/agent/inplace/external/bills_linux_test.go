package external_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Bytes used to be billed only when their socket next sent something, which after a close or a reset is never.
func TestABillIsExactHoweverItsConnectionBeginsAndEnds(t *testing.T) {
	const size, connections = 1000, 10
	b := newTestbed(t, setup{edit: func(c *config.Cluster) {
		c.InPlace.External[0].Ports = config.PortRange{First: 1, Last: 65535}
	}})
	write := func(c net.Conn) error { return second(c.Write(pattern[:size])) }
	read := func(c net.Conn) error { return second(io.ReadFull(c, make([]byte, size))) }
	reset := func(c net.Conn) error { return errors.Join(c.(*net.TCPConn).SetLinger(0), c.Close()) }
	endings := map[string]func(near, far net.Conn) error{
		"an upload that closes":   func(near, far net.Conn) error { return errors.Join(write(near), near.Close(), read(far), far.Close()) },
		"an upload that is reset": func(near, far net.Conn) error { return errors.Join(write(near), read(far), reset(far)) },
		"a download that closes":  func(near, far net.Conn) error { return errors.Join(write(far), far.Close(), read(near), near.Close()) },
		"a download that resets":  func(near, far net.Conn) error { return errors.Join(write(far), read(near), reset(near)) },
	}
	endings["a download in one segment with its FIN"] = func(near, far net.Conn) error {
		b.check(must(far.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			b.check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1))
		}))
		return endings["a download that closes"](near, far)
	}
	var moved, billed int64
	for _, ends := range [][2]int{{0, storeHost}, {storeHost, 0}} {
		var listener net.Listener
		b.check(b.on(ends[1])(func() (err error) {
			listener, err = netns.ListenTCP("[::]:9000")
			return err
		}))
		defer listener.Close()
		for _, exchange := range endings {
			for range connections {
				var near net.Conn
				b.check(b.on(ends[0])(func() (err error) {
					near, err = (&net.Dialer{KeepAlive: -1}).Dial("tcp", netip.AddrPortFrom(b.network.Addr(ends[1]), 9000).String())
					return err
				}))
				far := must(listener.Accept())
				defer near.Close()
				defer far.Close()
				if ends[0] == storeHost {
					near, far = far, near
				}
				b.check(exchange(near, far))
				moved += size
			}
		}
	}
	defer func() { t.Logf("%d bytes have moved, and %d are billed", moved, billed) }()
	b.await("all bytes were billed", func() bool {
		billed = b.billed()
		return billed >= moved
	})
	if billed != moved {
		t.Error("the bill is too high")
	}
}

// YR2.
func TestTheBytesInASYNAreBilled(t *testing.T) {
	b := newTestbed(t, setup{})
	b.run(storeHost, "sh", "-ec", "echo 3 >/proc/sys/net/ipv4/tcp_fastopen")
	listener, _ := b.replaceStore()
	b.check(must(listener.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) {
		b.check(unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_FASTOPEN, 10))
	}))
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { must(0, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_FASTOPEN_CONNECT, 1)) })
	}}
	const request, answer = 1000, 500
	for range 20 {
		b.exchange(listener, func() (c net.Conn) {
			b.check(b.on(0)(func() (err error) {
				c, err = dialer.Dial("tcp", b.storeAddress.String())
				return err
			}))
			return c
		}, request, answer)
		b.moved.Add(request + answer)
	}
	if must(b.network.TCPCounts("TCPFastOpenActive"))["TCPFastOpenActive"] == 0 {
		t.Fatal("no SYN had bytes")
	}
	b.expectUsage(cluster.DefaultTenant)
}

// translatePorts has the first host give each connection to the store another port.
func (b *testbed) translatePorts() {
	testenv.Need(b, "nft")
	b.run(0, "nft", fmt.Sprintf(`add table ip t; add chain ip t out { type nat hook postrouting priority 100; }
		add rule ip t out tcp dport %d snat to %v:1000-1999`, storePort, b.network.Addr(0)))
}

// XD5. The ingress program never finds such a connection's socket, and so never sees its FIN.
func TestATranslatedConnectionsFINIsNoByte(t *testing.T) {
	b := newTestbed(t, setup{})
	b.translatePorts()
	listener, dial := b.replaceStore()
	const request, answer = 8, 12 // So small a bill has no allowance.
	for range 20 {
		b.exchange(listener, dial, request, answer)
		b.moved.Add(request + answer)
	}
	b.expectUsage("etl")
}

func TestATranslatedUploadThatClosesFirstIsBilled(t *testing.T) {
	testenv.Long(t)
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "XD8", Symptom: "bill lacks", Parallel: true}) {
		return
	}
	const upload, later = 500, 1000
	b := newTestbed(t, setup{roundTrip: 400 * time.Millisecond})
	b.translatePorts()
	listener, dial := b.replaceStore()
	near := dial()
	b.check(errors.Join(send(near, upload), near.Close()))
	far := must(listener.Accept())
	defer far.Close()
	b.check((&object{size: upload}).verify(far))
	b.exchange(listener, dial, 0, later)
	var billed int64
	b.await("the later connection was billed", func() bool {
		billed = b.billed()
		return billed >= later
	})
	if billed < upload+later {
		t.Errorf("the bill lacks %d bytes", upload+later-billed)
	}
}

// billed is the sum of all tenants' usage.
func (b *testbed) billed() (sum int64) {
	answer, _ := b.Admin.Insight().GetUsage(b.ctx, &apiv1.GetUsageRequest{})
	for _, row := range answer.GetRows() {
		sum += row.Bytes
	}
	return sum
}

func second(_ int, err error) error { return err }
