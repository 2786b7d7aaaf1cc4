package control

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
)

// X92. The stranger's hellos take about eight seconds.
func TestAnAgentOvertakesTheHellosOfAnotherAddress(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	hello := make([]byte, 16<<10)
	size, _ := far.Read(hello)

	ca := trusttest.New(t)
	m := startMember(t, ca, "127.0.0.1:0")
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 9, 9, 8}}}
	var flood []net.Conn
	for range 4000 {
		conn, err := stranger.Dial("tcp", m.address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.(*net.TCPConn).SetLinger(0)
		_, _ = conn.Write(hello[:size])
		flood = append(flood, conn)
	}
	startAgent(t, ca.Agent(1), m.address)
	eventually(t, "the agent is admitted", func() bool { return m.connections.Load() > 0 })
	late := flood[len(flood)-50]
	_ = late.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := late.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the agent has waited for the stranger's whole queue: %v", err)
	}
}
