package tunnel_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// callAgent makes one of the calls that an agent passes on to the coordinators, as the Python package does.
func (b *testbed) callAgent(host int, path, body string) error {
	request := must(http.NewRequestWithContext(b.ctx, http.MethodPost, "http://"+must(b.TunnelAPI(host))+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+b.Secrets.TenantTokens[cluster.DefaultTenant])
	answer := must(http.DefaultClient.Do(request))
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return errors.New(string(must(io.ReadAll(answer.Body))))
	}
	return nil
}

func TestASharedNameWaitsForEveryHostThatRegisteredIt(t *testing.T) {
	// Each of these registers the name on h1, hands a way to connect to job, and then seals.
	participants := map[string]func(b *testbed, job func(connect func() net.Conn)) error{
		"in Go": func(b *testbed, job func(func() net.Conn)) error {
			_, err := b.Client(cluster.DefaultTenant, 1).Coflow(b.ctx, "shared", func(s *client.Scope) error {
				job(func() net.Conn { return must(s.Connect("h1", allowedPort)) })
				return nil
			})
			return err
		},
		"through the agent": func(b *testbed, job func(func() net.Conn)) error {
			if err := b.callAgent(1, "/v1/register", `{"name": "shared"}`); err != nil {
				return err
			}
			cf := must(b.job.Find(b.ctx, "", "shared"))
			job(func() net.Conn {
				entrance := must(tunnel.Open(b.ctx, must(b.TunnelAPI(1)), tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: allowedPort}))
				b.Cleanup(entrance.Close)
				return must(net.Dial("tcp", entrance.Address))
			})
			return b.callAgent(1, "/v1/seal", fmt.Sprintf(`{"id": %d, "received": true}`, cf.ID))
		},
	}
	for name, participate := range participants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			target := b.listen(allowedPort)
			first := make(chan error, 1)
			err := participate(b, func(connect func() net.Conn) {
				heal := must(b.Inject(b.ctx, fault.CutAgent, 1))
				near := connect()
				b.bound(near)
				far := b.own(must(target.Accept()))
				go func() {
					_, err := b.job.Coflow(b.ctx, "shared", func(*client.Scope) error { return nil })
					first <- err
				}()
				cf := must(b.job.Find(b.ctx, "", "shared"))
				for ; !cf.Sealed; cf = must(b.job.Get(b.ctx, cf.ID)) {
					time.Sleep(10 * time.Millisecond)
				}
				brief, stop := context.WithTimeout(b.ctx, 2*time.Second)
				defer stop()
				if cf, _ := b.job.Wait(brief, cf.ID); cf.State.Ended() {
					t.Errorf("the coflow is %v, with a connection open on a host that is cut off", cf.State)
				}
				b.check(near.(interface{ CloseWrite() error }).CloseWrite())
				near.Close()
				far.Close()
				if err := heal(); err != nil {
					t.Fatal(err)
				}
			})
			if err := errors.Join(err, <-first); err != nil {
				t.Error(err)
			}
		})
	}
}

// The exit sees the break too, and has a caller of its own, for whom the block cannot speak.
func TestABlocksWordSpeaksForNoOtherCaller(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target, other := b.listen(allowedPort), client.NewCaller()
	shared := must(b.job.Register(b.ctx, client.Registration{Name: "shared", Entrances: []string{"h1"}, Caller: other}))
	ended := make(chan error, 1)
	go func() {
		_, err := b.job.Coflow(b.ctx, "shared", func(s *client.Scope) error {
			near, far := b.sendPart(s, target)
			must(0, errors.Join(far.SetLinger(0), far.Close()))
			b.expectReset("the client", near)
			s.ConfirmReceived()
			return nil
		})
		ended <- err
	}()
	b.await("the block had sealed", func() bool { return must(b.job.Get(b.ctx, shared.ID)).Sealed })
	brief, stop := context.WithTimeout(b.ctx, 2*time.Second)
	defer stop()
	if cf, _ := b.job.Wait(brief, shared.ID); cf.State.Ended() {
		t.Fatalf("the coflow is %v, though one caller has said nothing", cf.State)
	}
	cf, err := b.job.SealAndWait(b.ctx, shared.ID, client.Seal{Tunnels: true, Caller: other, Received: true, AcceptBroken: true})
	if err = errors.Join(err, <-ended); err != nil || cf.State != client.Complete {
		t.Errorf("the coflow is %v (%s, %v)", cf.State, cf.Reason, err)
	}
}

func TestABlockWhoseBytesWereReadSucceedsBesideOneThatAcceptsBrokenConnections(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZE7", Symptom: "the sound block has failed: .*unverified", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	target, other := b.listen(allowedPort), client.NewCaller()
	shared := must(b.job.Register(b.ctx, client.Registration{Name: "shared", Entrances: []string{"h0"}, Caller: other}))
	_, err := b.job.Coflow(b.ctx, "shared", func(s *client.Scope) error {
		near := must(s.Connect("h1", allowedPort))
		must(near.Write([]byte("an upload")))
		b.check(near.CloseWrite())
		far := b.own(must(target.Accept()))
		must(io.ReadAll(far))
		b.check(far.Close())
		_, err := b.job.Seal(b.ctx, shared.ID, client.Seal{Tunnels: true, Caller: other, AcceptBroken: true})
		return err
	})
	if err != nil {
		t.Errorf("the sound block has failed: %v", err)
	}
}
