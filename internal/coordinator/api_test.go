package coordinator_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	rpc "connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A plain client knows only what curl would: the CA, an address and a token.
type plain struct {
	*http.Transport
	base, token string
}

func newPlain(t *testing.T, c *cluster, member int, token string, http2 bool) plain {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.Authority.PEM())
	p := plain{&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: http2}, "https://" + c.Coordinators[member].API, token}
	t.Cleanup(p.CloseIdleConnections)
	return p
}

func (p plain) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Authorization", "Bearer "+p.token)
	return p.RoundTrip(r)
}

// post repeats a call that meets an election, as the API asks.
func (p plain) post(t *testing.T, path, body string) (status int, header http.Header, answer string) {
	t.Helper()
	eventually(t, "a leader", func() bool {
		request := must(http.NewRequest(http.MethodPost, p.base+path, strings.NewReader(body)))(t)
		request.Header.Set("Content-Type", "application/json")
		response := must(p.Do(request))(t)
		defer response.Body.Close()
		status = response.StatusCode
		header = response.Header
		answer = string(must(io.ReadAll(response.Body))(t))
		return status != http.StatusServiceUnavailable
	})
	var compact bytes.Buffer
	if json.Compact(&compact, []byte(answer)) == nil {
		answer = compact.String()
	}
	return status, header, answer
}

func TestJSONWorksAtEveryMember(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3, func(c *config.Cluster) {
		c.Tenants[0].MaxActive = 1
		c.Tenants[0].MaxQueued = 1
	})
	ids := map[string]string{} // by name, since an election makes the numbers skip
	for i, step := range []struct {
		method, body string
		status       int
		says         string
	}{
		{"Register", `{"name": "a", "hosts": ["h0", "h1"]}`, 200, `"state":"STATE_ACTIVE","ticket":"sft1`},
		{"Register", `{"name": "a"}`, 200, `"id":"$a"`},
		{"Register", `{"name": "b"}`, 200, `"STATE_QUEUED"`},
		{"Register", `{"name": "c"}`, 429, `"retryAfter":`},
		{"Register", `{}`, 400, "invalid name"},
		{"Register", `{"name": "c", "size": 1000}`, 400, `unknown field \"size\"`},
		{"Register", `{"name": `, 400, "invalid_argument"},
		{"Register", `{"name": "` + strings.Repeat("n", 2<<20) + `"}`, 400, "too long"},
		{"Wait", `{"id": $a, "timeout": "0.01s"}`, 200, `"STATE_ACTIVE"`},
		{"Wait", `{"id": $a, "timeout": "3600s"}`, 400, "at most"},
		{"Seal", `{"id": $a, "ranges": [{"first": 5, "end": 5}]}`, 400, "empty"},
		{"Seal", `{"id": $a}`, 200, `"sealed":true`},
		{"Wait", `{"id": $a}`, 200, `"STATE_COMPLETE"`},
		{"Wait", `{"id": $b, "untilAdmitted": true}`, 200, `"ticket":"sft1`},
		{"Cancel", `{"id": $b, "reason": "done"}`, 200, `"STATE_CANCELLED"`},
		{"List", `{"states": ["STATE_COMPLETE"]}`, 200, `"name":"a"`},
		{"Get", `{"id": 99999}`, 404, "not_found"},
	} {
		p := newPlain(t, c, i%3, c.TenantTokens["ads"], i%2 == 0)
		withIDs := strings.NewReplacer("$a", ids["a"], "$b", ids["b"])
		step.body = withIDs.Replace(step.body)
		step.says = withIDs.Replace(step.says)
		status, _, answer := p.post(t, "/shufflefair.v1.CoflowService/"+step.method, step.body)
		var shown struct{ Coflow struct{ ID, Name string } }
		if json.Unmarshal([]byte(answer), &shown) == nil && ids[shown.Coflow.Name] == "" {
			ids[shown.Coflow.Name] = shown.Coflow.ID
		}
		if status != step.status || !strings.Contains(answer, step.says) {
			t.Errorf("%s %.50s gave %d %s, want %d with %s", step.method, step.body, status, answer, step.status, step.says)
		}
	}
}

// Every member is asked, since on a busy machine the one that followed may have been elected by the time it is called.
func TestGRPCWorksThroughAFollower(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	settled(t, c)
	forwarded := false
	for i, member := range c.Members {
		p := newPlain(t, c, i, c.TenantTokens["ads"], true)
		api := apiv1.NewCoflowServiceClient(p, p.base, rpc.WithGRPC())
		var err error
		var answer *apiv1.RegisterResponse
		answered := func() bool { return rpc.CodeOf(err) != rpc.CodeUnavailable }
		eventually(t, "an answer", func() bool { answer, err = api.Register(ctx, &apiv1.RegisterRequest{Name: "a"}); return answered() })
		if err != nil || answer.Coflow.Ticket == "" {
			t.Fatalf("from member %d got %v, %v", i, answer, err)
		}
		eventually(t, "an answer", func() bool { _, err = api.Get(ctx, &apiv1.GetRequest{Id: 9}); return answered() })
		if rpc.CodeOf(err) != rpc.CodeNotFound {
			t.Errorf("from member %d the trailers said %v", i, err)
		}
		forwarded = forwarded || member.Stats().Forwarded > 0
	}
	if !forwarded {
		t.Error("nothing was forwarded")
	}
}

// It runs by itself, since the member must accept all the connections before the first one's handshake has timed out.
func TestSilentConnectionsLockNobodyOut(t *testing.T) {
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	job := must(client.New(client.Config{Coordinators: c.APIAddresses(), Token: c.TenantTokens["ads"], CA: c.Authority.PEM()}))(t)
	defer job.Close()
	must(job.Register(ctx, client.Registration{}))(t)
	var oldest net.Conn
	for range 1100 {
		conn := must(net.Dial("tcp", c.Coordinators[0].API))(t)
		defer conn.Close()
		if oldest == nil {
			oldest = conn
		}
	}
	must(connect(t, c, "search").Register(ctx, client.Registration{}))(t)
	must(job.Register(ctx, client.Registration{}))(t)
	if _, err := oldest.Read(make([]byte, 1)); err == nil || !strings.Contains(c.Log(), "too many connections") {
		t.Errorf("the oldest anonymous connection was not closed and logged: %v", err)
	}
}

func TestAnonymousCallersCanHoldOnlySoManyRequests(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, stop := context.WithCancel(patient(t))
	anonymous := client.Service(connect(t, c, "nobody"), apiv1.NewCoflowServiceClient)
	known := must(anonymous.WatchLeader(ctx, &apiv1.WatchLeaderRequest{}))(t).Leadership
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	for range 4100 {
		watching.Go(func() {
			for ctx.Err() == nil {
				_, _ = anonymous.WatchLeader(ctx, &apiv1.WatchLeaderRequest{Known: known})
			}
		})
	}
	eventually(t, "a refusal", func() bool { return strings.Contains(c.Log(), "too many requests") })
	must(connect(t, c, "ads").Register(ctx, client.Registration{}))(t)
}

func TestOnlyCoordinatorsMayUseTheMembersPort(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	agent := must(trust.LoadNode(c.Host("h0")))(t)
	for _, node := range []*trust.Node{agent, trusttest.New(t).Coordinator("c0")} {
		security := node.CoordinatorTLS("")
		security.NextProtos = []string{"h2"}
		security.VerifyConnection = nil
		conn := must(tls.Dial("tcp", c.Coordinators[0].Raft, security))(t)
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Errorf("%v got an answer", node.Identity())
		}
	}
	eventually(t, "both refusals in the log", func() bool { return strings.Count(c.Log(), "refused a connection on the members' port") == 2 })
}

func TestAClientOfAnotherClusterFailsAtOnce(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	lost := must(client.New(client.Config{Coordinators: c.APIAddresses(), CA: trusttest.New(t).PEM()}))(t)
	defer lost.Close()
	ctx := patient(t)
	if _, err := lost.Get(ctx, 1); err == nil || ctx.Err() != nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("got %v", err)
	}
	_ = lost.Close()
	if _, err := connect(t, c, "ads").Get(ctx, 1); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("afterwards, got %v", err)
	}
}

func TestAPortInUseIsAnError(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator("c0"), config.FileName)}))(t)
	if _, err := coordinator.Start(node, coordinator.Options{}); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second start gave %v", err)
	}
}
