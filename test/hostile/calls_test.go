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
	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// X93. Bob asks for standing tickets as fast as he can, on a thousand connections, and reads the answers.
func TestATenantsValidCallsDeposeNoLeader(t *testing.T) {
	keepsItsTerm(t, func(s site, leader int) (flood func()) {
		var calls []byte
		for id := range uint64(2000) {
			calls = appendCall(calls, id+1, apiv1.CoflowServiceGetStandingTicketProcedure, nil, "Authorization", "Bearer "+s.Secrets.TenantTokens["bob"])
		}
		var conns []net.Conn
		for range 1000 {
			conn := s.toAPI(leader, framing)
			check(s.t, conn.(*tls.Conn).Handshake())
			conns = append(conns, conn)
		}
		return func() {
			for _, conn := range conns {
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				go func() { _, _ = conn.Write(calls) }()
			}
		}
	})
}

// X100. Bob does the same over HTTP/2.
func TestATenantsValidCallsOverHTTP2DeposeNoLeader(t *testing.T) {
	keepsItsTerm(t, func(s site, leader int) (flood func()) { return s.callsOverHTTP2(s.t.Context(), leader, 500) })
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

// keepsItsTerm demands that a leader leads through three seconds of a flood. A leader whose core is taken from it should be replaced,
// so an election just after a long stall of the machine shows nothing, and a new cluster has to give the proof. Any other fails at once.
func keepsItsTerm(t *testing.T, prepare func(s site, leader int) (flood func())) {
	testenv.Long(t)
	t.Setenv("GOMAXPROCS", "1") // for the nodes
	testenv.Stalls()
	for range 4 {
		isVoid := false
		t.Run("cluster", func(t *testing.T) {
			s := newSite(t, 3, 1, 100*coflow.Mbps)
			leader, err := s.Leader(t.Context())
			check(t, err)
			flood := prepare(s, leader)
			if now, err := s.Leader(t.Context()); err == nil && now != leader {
				isVoid = true
				t.Log("the leader has changed before the flood")
				return
			}
			if stillLed, lost := s.awaitElection(flood); lost {
				stall := longestStallSince(stillLed.Add(-consensus.ElectionTimeout))
				isVoid = stall > record.StallThreshold
				if !isVoid {
					t.Fail()
				}
				t.Logf("the leader has lost its term, and holds %d MB; a core stalled for %v", megabytes(s.MemberPID(leader)), stall)
			}
		})
		if !isVoid {
			return
		}
	}
	t.Error("the machine has never run for three seconds without a stall")
}

func longestStallSince(since time.Time) (longest time.Duration) {
	for from, length := range testenv.Stalls() {
		if from.Add(length).After(since) {
			longest = max(longest, length)
		}
	}
	return longest
}

// awaitElection starts a flood, and reports whether a term begins or the leader steps down within three seconds, and when it last had not.
func (s site) awaitElection(flood func()) (stillLed time.Time, lost bool) {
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
	stillLed, before := time.Now(), elections()
	flood()
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		looked := time.Now()
		if elections() > before {
			return stillLed, true
		}
		stillLed = looked
	}
	return stillLed, false
}
