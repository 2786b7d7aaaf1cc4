//go:build linux

package hostile

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Bob asks for standing tickets as fast as he can, on a thousand connections, and reads the answers.
func TestATenantsValidCallsDeposeNoLeader(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "X93", Symptom: "has lost its term", Sometimes: true}) {
		return
	}
	t.Setenv("GOMAXPROCS", "1") // for the nodes
	s := newSite(t, 3, 1, 100*coflow.Mbps)
	leader, err := s.Leader(t.Context())
	check(t, err)
	elections := func() int {
		return strings.Count(s.logOf(s.Layout.Coordinator(cluster.MemberName((leader+1)%3))), "new leader")
	}
	var calls []byte
	for id := range uint64(2000) {
		calls = appendCall(calls, id+1, apiv1.CoflowServiceGetStandingTicketProcedure, nil, "Authorization", "Bearer "+s.Secrets.TenantTokens["bob"])
	}
	var conns []net.Conn
	for range 1000 {
		conn := s.toAPI(leader, framing)
		check(t, conn.(*tls.Conn).Handshake())
		conns = append(conns, conn)
	}
	before := elections()
	for _, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		go func() { _, _ = conn.Write(calls) }()
	}
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if elections() > before {
			t.Fatalf("the leader has lost its term after %v, and holds %d MB", time.Since(began), megabytes(s.MemberPID(leader)))
		}
	}
}
