package agent

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// A hangsUp sends what is first written to it, and then closes its side.
type hangsUp struct{ *net.TCPConn }

func (c hangsUp) Write(p []byte) (int, error) {
	_, _ = c.TCPConn.Write(p)
	_ = c.CloseWrite()
	return 0, net.ErrClosed
}

// While an agent is paused, its kernel collects thousands of handshakes that their callers then give up.
func TestAHandshakeThatItsCallerHasGivenUpIsNotAnswered(t *testing.T) {
	b := newTestbed(t, 2)
	backlog := must(net.Listen("tcp", "127.0.0.1:0"))
	defer backlog.Close()
	caller := must(net.Dial("tcp", backlog.Addr().String())).(*net.TCPConn)
	defer caller.Close()
	_ = tls.Client(hangsUp{caller}, b.nodes[1].Trust.AgentTLS(0, "h0")).Handshake()
	accepted := must(backlog.Accept())
	b.eventually("the kernel knows that the caller has hung up", func() bool { return sock.HungUp(accepted) })

	b.agents[0].links.accept(accepted)
	_ = caller.SetReadDeadline(time.Now().Add(time.Minute))
	if answer, _ := io.ReadAll(caller); len(answer) > 0 {
		t.Errorf("the agent worked out an answer of %d bytes", len(answer))
	}
}
