package agent

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAFlowToAPeerOfAnotherProtocolSaysSo(t *testing.T) {
	b := newTestbed(t, 2)
	b.agents[1].Close()
	listener := must(net.Listen("tcp", b.nodes[1].Self.Address))
	var serving sync.WaitGroup
	defer serving.Wait()
	defer listener.Close()
	serving.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			secure := tls.Server(conn, b.nodes[1].Trust.ServerTLS(trust.Agent))
			secure.Write([]byte{byte(compat.Newest + 1), byte(compat.Newest + 1)})
			io.Copy(io.Discard, secure)
			secure.Close()
		}
	})

	err := send(b.writer(b.client(0), 0, "h1"), 1000)
	b.expect(err, wire.PeerLost)
	if want := fmt.Sprintf("speaks protocol %d", compat.Newest+1); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "h1") {
		t.Errorf("the flow ended with %v, which should name h1 and say that it %s", err, want)
	}
}
