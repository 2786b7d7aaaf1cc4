//go:build linux

package hostile

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// X93. Bob asks for standing tickets as fast as he can, on a thousand connections, and reads the answers.
func TestATenantsValidCallsDeposeNoLeader(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // for the nodes
	s := newSite(t, 3, 1, 100*coflow.Mbps)
	leader, err := s.Leader(t.Context())
	check(t, err)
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
	s.keepsItsTerm(leader, func() {
		for _, conn := range conns {
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			go func() { _, _ = conn.Write(calls) }()
		}
	})
}

// Bob does the same over HTTP/2, with 60 calls at a time on each of 50 connections.
func TestATenantsValidCallsOverHTTP2DeposeNoLeader(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "X100", Symptom: "has lost its term", Sometimes: true}) {
		return
	}
	t.Setenv("GOMAXPROCS", "1") // for the nodes
	s := newSite(t, 3, 1, 100*coflow.Mbps)
	leader, err := s.Leader(t.Context())
	check(t, err)
	ask := func(over *http.Transport) error {
		url := "https://" + s.Config.Coordinators[leader].API + apiv1.CoflowServiceGetStandingTicketProcedure
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
		request.Header = http.Header{"Content-Type": {"application/proto"}, "Authorization": {"Bearer " + s.Secrets.TenantTokens["bob"]}}
		response, err := over.RoundTrip(request)
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
		return err
	}
	var conns []*http.Transport
	for range 50 {
		conn := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		check(t, ask(conn))
		conns = append(conns, conn)
	}
	s.keepsItsTerm(leader, func() {
		for i := range 60 * len(conns) {
			go func() {
				for ask(conns[i%len(conns)]) == nil {
				}
			}()
		}
	})
}

// keepsItsTerm starts a flood, and fails if there is an election within three seconds.
func (s site) keepsItsTerm(leader int, flood func()) {
	s.t.Helper()
	elections := func() int {
		return strings.Count(s.logOf(s.Layout.Coordinator(cluster.MemberName((leader+1)%3))), "new leader")
	}
	before := elections()
	flood()
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if elections() > before {
			s.t.Fatalf("the leader has lost its term after %v, and holds %d MB", time.Since(began), megabytes(s.MemberPID(leader)))
		}
	}
}
