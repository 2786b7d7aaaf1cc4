package explain_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/sample"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	os.Exit(m.Run())
}

// A stage is a real cluster on which a test makes a coflow slow for a reason that it knows.
type stage struct {
	testing.TB
	*cluster.Cluster
	ctx context.Context
}

const capacity = 8 * coflow.Mbps

func newStage(tb testing.TB) stage { return newStageWith(tb, 0) }

// newStageWith takes a ShareLag, or 0 for the default.
func newStageWith(tb testing.TB, shareLag time.Duration) stage {
	settings := sample.Settings(capacity)
	settings.ShareLag = cmp.Or(shareLag, settings.ShareLag)
	return stage{tb, cluster.ForTest(tb, cluster.Options{
		Hosts: 3, Members: 1, Capacity: capacity, Settings: settings, Faulty: true,
		Tenants: []config.Tenant{{Name: "ads", Weight: 1}, {Name: "search", Weight: 20}},
	}), tb.Context()}
}

// flow sends to h0, until the test ends, with each program resting for so long after every 10 kB.
func (s stage) flow(tenant, name string, from int, senderRests, receiverRests time.Duration) client.ID {
	sender := s.Client(tenant, from)
	receiver := s.Client(tenant, 0)
	cf, err := sender.Register(s.ctx, client.Registration{Name: name})
	if err != nil {
		s.Fatal(err)
	}
	w, errSend := sender.Send(s.ctx, cf.Ticket, client.Flow{}, "h0")
	r, errReceive := receiver.Receive(s.ctx, cf.Ticket, client.Flow{})
	if errSend != nil || errReceive != nil {
		s.Fatal(errSend, errReceive)
	}
	var ends sync.WaitGroup
	s.Cleanup(ends.Wait)
	pump := func(move func([]byte) (int, error), rest time.Duration) {
		ends.Go(func() {
			for piece := make([]byte, 10_000); s.ctx.Err() == nil; time.Sleep(rest) {
				if _, err := move(piece); err != nil {
					return
				}
			}
		})
	}
	pump(w.Write, senderRests)
	pump(func(p []byte) (int, error) { return io.ReadFull(r, p) }, receiverRests)
	return cf.ID
}

func (s stage) explain(token string, args ...string) (code int, output string) {
	var out bytes.Buffer
	code = cli.Run(s.ctx, append([]string{"explain", "--config", s.Layout.File(), "--token-file", token}, args...), nil, &out, &out)
	return code, strings.Join(strings.Fields(out.String()), " ")
}

func (s stage) limit(name string) string {
	var answer struct{ Limit string }
	if _, output := s.explain(s.Layout.TenantToken("ads"), name, "--json"); json.Unmarshal([]byte(output), &answer) != nil {
		s.Fatal(output)
	}
	return strings.TrimPrefix(answer.Limit, "LIMIT_")
}

func (s stage) floodBesideAGiant() {
	s.flow("search", "giant", 2, 0, 0)
	for i := range 30 {
		s.flow("ads", fmt.Sprint("piece-", i), 2, 0, 0)
	}
}

var causes = []struct {
	name, limit string
	shareLag    time.Duration
	set         func(stage)
}{
	{"a full port", "NETWORK", 0, func(s stage) { s.flow("ads", "slow", 1, 0, 0) }},
	{"a slow writer", "SENDER", 0, func(s stage) { s.flow("ads", "slow", 1, 50*time.Millisecond, 0) }},
	{"a slow reader", "RECEIVER", 0, func(s stage) { s.flow("ads", "slow", 1, 0, 50*time.Millisecond) }},
	{"a slow writer beside a giant", "SENDER", 0, func(s stage) {
		s.flow("search", "giant", 2, 0, 0)
		s.flow("ads", "slow", 1, 500*time.Millisecond, 0)
	}},
	// With the default lag this cause lasts only for seconds, until the weights take over.
	{"a flood of its own tenant's", "ALLOWANCE", time.Hour, func(s stage) {
		s.floodBesideAGiant()
		// A coflow that set out with the flood could get ahead of it, into queues that the allowance has yet to reach.
		s.await("piece-29", "ALLOWANCE")
		s.flow("ads", "slow", 1, 0, 0)
	}},
	{"lost leases", "FLOOR", 0, func(s stage) {
		s.flow("ads", "slow", 1, 0, 0)
		if _, err := s.Inject(s.ctx, fault.DeafenAgent, 1); err != nil {
			s.Fatal(err)
		}
	}},
}

func (s stage) await(name, limit string) {
	inARow := 0
	coordinatortest.Eventually(s, "the limit of "+name+" to be "+limit, func() bool {
		inARow++
		if s.limit(name) != limit {
			inARow = 0
		}
		return inARow == 3
	})
}

func TestRealCausesAreFound(t *testing.T) {
	testenv.Long(t)
	for _, cause := range causes {
		t.Run(cause.name, func(t *testing.T) {
			t.Parallel()
			s := newStageWith(t, cause.shareLag)
			cause.set(s)
			s.await("slow", cause.limit)
		})
	}
}

// The giant's tenant falls behind its share, and then goes first whatever the flood's allowance says.
func TestALastingFloodHearsOfTheOtherTenantsWeight(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	s := newStage(t)
	s.floodBesideAGiant()
	coordinatortest.Eventually(t, "the weights to be named", func() bool {
		_, words := s.explain(s.Layout.TenantToken("ads"), "piece-29")
		return strings.Contains(words, "Another tenant is behind its weighted share there")
	})
}

// BenchmarkHowOftenItIsRight asks again and again once a cause has taken hold.
func BenchmarkHowOftenItIsRight(b *testing.B) {
	for _, cause := range causes {
		b.Run(cause.name, func(b *testing.B) {
			s := newStageWith(b, cause.shareLag)
			answers := map[string]float64{}
			cause.set(s)
			s.await("slow", cause.limit)
			for b.Loop() {
				answers[s.limit("slow")]++
			}
			for limit, n := range answers {
				b.ReportMetric(n, limit)
			}
		})
	}
}

func TestATenantLearnsNothingOfAnothers(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	rival := fmt.Sprint(s.flow("search", "takeover", 2, 0, 0))
	s.flow("ads", "slow", 1, 0, 0)
	coordinatortest.Eventually(t, "a tenant to hear of a rival", func() bool {
		_, words := s.explain(s.Layout.TenantToken("ads"), "slow")
		_, data := s.explain(s.Layout.TenantToken("ads"), "slow", "--json")
		if strings.Contains(words+data, "takeover") || strings.Contains(words+data, "search") {
			t.Fatalf("it was told:\n%s\n%s", words, data)
		}
		return strings.Contains(words, "1 coflow of other tenants") && strings.Contains(data, `"ahead": [], "ahead_count": 1`)
	})
	coordinatortest.Eventually(t, "an administrator to hear its name", func() bool {
		_, words := s.explain(s.Layout.AdminToken(), "slow", "--tenant", "ads")
		return strings.Contains(words, "coflow "+rival+` ("takeover" of search`)
	})
	if code, output := s.explain(s.Layout.TenantToken("ads"), rival); code != 2 || !strings.Contains(output, "you have no coflow "+rival) {
		t.Errorf("asked about another's coflow, it exited with %d: %s", code, output)
	}
}
