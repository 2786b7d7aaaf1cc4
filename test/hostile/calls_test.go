//go:build linux

package hostile

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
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

// X100. Bob does the same over HTTP/2.
func TestATenantsValidCallsOverHTTP2DeposeNoLeader(t *testing.T) {
	testenv.Long(t)
	t.Setenv("GOMAXPROCS", "1") // for the nodes
	s := newSite(t, 3, 1, 100*coflow.Mbps)
	leader, err := s.Leader(t.Context())
	check(t, err)
	s.keepsItsTerm(leader, s.callsOverHTTP2(t.Context(), leader, 500))
}

// Whether or not the leader keeps its term, every coflow that ann was given must survive, and she must be served once bob stops.
func TestATenantsValidCallsOverHTTP2LoseNobodysCoflow(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // for the nodes
	s := newSite(t, 3, 1, 100*coflow.Mbps)
	leader, err := s.Leader(t.Context())
	check(t, err)
	flood, stop := context.WithCancel(t.Context())
	defer stop()
	ann, given := s.Client("ann", 0), []client.Coflow{s.register("ann")}
	s.callsOverHTTP2(flood, leader, 50)()
	time.AfterFunc(3*time.Second, stop)
	for ; flood.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if cf, err := ann.Register(flood, client.Registration{}); err == nil {
			given = append(given, cf)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, cf := range given {
		_, err := ann.Get(ctx, cf.ID)
		check(t, err)
	}
	_, err = ann.Register(ctx, client.Registration{})
	check(t, err)
}

// callsOverHTTP2 opens bob's connections to a member. From start until ctx ends, he keeps 60 calls in progress on each.
func (s site) callsOverHTTP2(ctx context.Context, member, connections int) (start func()) {
	ask := func(over *http.Transport) error {
		url := "https://" + s.Config.Coordinators[member].API + apiv1.CoflowServiceGetStandingTicketProcedure
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
		request.Header = http.Header{"Content-Type": {"application/proto"}, "Authorization": {"Bearer " + s.Secrets.TenantTokens["bob"]}}
		response, err := over.RoundTrip(request)
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
		return err
	}
	var conns []*http.Transport
	for range connections {
		conn := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		check(s.t, ask(conn))
		conns = append(conns, conn)
	}
	return func() {
		for i := range 60 * len(conns) {
			go func() {
				for ask(conns[i%len(conns)]) == nil {
				}
			}()
		}
	}
}

// keepsItsTerm starts a flood, and fails if a term begins or the leader steps down within three seconds.
func (s site) keepsItsTerm(leader int, flood func()) {
	s.t.Helper()
	// A follower that doubts its leader for a moment logs it as new again, but in the same term.
	elections := func() int {
		var logs string
		for member := range s.Config.Coordinators {
			logs += s.logOf(s.Layout.Coordinator(cluster.MemberName(member)))
		}
		terms := regexp.MustCompile(`\bterm=\d+`).FindAllString(logs, -1)
		slices.Sort(terms)
		return len(slices.Compact(terms)) + strings.Count(logs, "no longer leading")
	}
	before := elections()
	flood()
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if elections() > before {
			s.t.Fatalf("the leader has lost its term after %v, and holds %d MB", time.Since(began), megabytes(s.MemberPID(leader)))
		}
	}
}
