package inplace_test

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// These tests show the open bugs of rates in place.

func TestAConnectionWithoutSignalsGoesOnWhenItsAgentDies(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U32", Symptom: "it stood still for", Parallel: true}) {
		return
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.middlebox(func(_ int, s []byte) bool { return !isSignal(s) }), b.register())
	b.transfer(p.client, p.server, coflow.KB)
	began := time.Now()
	b.inject(fault.KillAgent, 0)
	b.transfer(p.client, p.server, 100*coflow.KB)
	if took := time.Since(began); took > 3*time.Second {
		t.Errorf("it stood still for about %v", took)
	}
}

func infoOf(conn *net.TCPConn) (info *unix.TCPInfo) {
	must(conn.SyscallConn()).Control(func(fd uintptr) { info = must(unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)) })
	return info
}

func TestASocketThatWantsErrorsDoesNotBackOffInACut(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T411", Symptom: "it would resume", Parallel: true}) {
		return
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	raw := must(p.client.SyscallConn())
	raw.Control(func(fd uintptr) { b.check(unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_RECVERR, 1)) })
	b.run(1, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport 8080 drop")
	must(p.client.Write([]byte("lost")))
	b.eventually("TCP has timed out four times", func() bool { return infoOf(p.client).Retransmits >= 4 })
	if wait := time.Duration(infoOf(p.client).Rto) * time.Microsecond; wait > time.Second {
		t.Errorf("it would resume up to %v after a repair", wait)
	}
}

func TestAHostsOtherAddressIsScheduledWithoutOption253(t *testing.T) {
	if !testenv.ExpectedToFail(t, testenv.Bug{ID: "GC2", Symptom: neverTakenUp, Parallel: true}) {
		b := newTestbed(t, intercepting(2))
		const synAck, hostOption = 0x12, 8
		b.expectTakenUp(b.middlebox(func(_ int, s []byte) bool { return s[13]&synAck != synAck || s[len(s)-hostOption] != signalOption }))
	}
}

func newTestbedOfOneMbps(t *testing.T) *testbed {
	o := intercepting(2)
	intercept := o.Edit
	o.Edit = func(c *config.Cluster) {
		intercept(c)
		c.Hosts[0].Capacity = config.Rate(coflow.Mbps)
	}
	return newTestbed(t, o)
}

// The client's firewall drops each answer after it has passed the port.
func TestRepeatsKeepToThePort(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U30", Symptom: "the port carried", Parallel: true}) {
		return
	}
	b := newTestbedOfOneMbps(t)
	b.run(0, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp sport 8080 meta length > 200 drop")
	pairs := make([]pair, 60)
	for i := range pairs {
		pairs[i] = b.connect(0, 1)
	}
	for _, p := range pairs {
		must(p.server.Write(make([]byte, 1400)))
	}
	repeated := func() (n coflow.Bytes) {
		for _, p := range pairs {
			n += coflow.Bytes(infoOf(p.server).Bytes_retrans)
		}
		return n
	}
	for range 600 {
		began, before := time.Now(), repeated()
		time.Sleep(100 * time.Millisecond)
		if got, took := repeated()-before, time.Since(began); float64(got) > promised*float64(coflow.Mbps.Over(took)) {
			t.Fatalf("the port carried %v in %v", got, took)
		}
	}
}

// At their share of this port, the handshakes would take 46 s.
func TestATenantsHandshakesKeepToTheirShare(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T342", Symptom: "connections were opened in", Parallel: true}) {
		return
	}
	b := newTestbedOfOneMbps(t)
	began := time.Now()
	pairs := make([]pair, 200)
	for i := range pairs {
		pairs[i] = b.connect(0, 1)
		must(pairs[i].client.Write([]byte{0}))
	}
	for _, p := range pairs {
		must(io.ReadFull(p.server, []byte{0}))
	}
	if took := time.Since(began); took < 40*time.Second {
		t.Errorf("%d connections were opened in %v", len(pairs), took)
	}
}

func TestAHostThatDropsICMPDoesNotBackOffInACut(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZD3", Symptom: "it would resume", Parallel: true}) {
		return
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	const firewall = "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in "
	b.run(0, "nft", firewall+"ip protocol icmp drop")
	b.run(1, "nft", firewall+"tcp dport 8080 drop")
	must(p.client.Write([]byte("lost")))
	b.eventually("TCP has timed out four times", func() bool {
		info := infoOf(p.client)
		return max(info.Retransmits, info.Backoff) >= 4
	})
	if wait := time.Duration(infoOf(p.client).Rto) * time.Microsecond; wait > time.Second {
		t.Errorf("it would resume up to %v after a repair", wait)
	}
}
