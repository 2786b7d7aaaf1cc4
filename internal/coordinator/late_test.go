package coordinator_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A lateConn keeps what is written to it once it is cut, and delivers that later even if it has been closed, as TCP does.
type lateConn struct {
	net.Conn

	mu   sync.Mutex
	cut  bool
	kept []byte
}

func (c *lateConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.cut {
		return c.Conn.Write(p)
	}
	c.kept = append(c.kept, p...)
	return len(p), nil
}

func (c *lateConn) Close() error { return c.SetReadDeadline(time.Now()) }

// deliver returns once the server has read the late bytes to their end, and hung up.
func (c *lateConn) deliver(t *testing.T) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.SetDeadline(time.Time{})
	must(c.Conn.Write(c.kept))(t)
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	_, _ = io.Copy(io.Discard, c.Conn)
}

// cutFromLeader returns a client whose calls to the leader are held up on the way, so that it repeats them at a follower.
func cutFromLeader(t *testing.T, c *cluster) (*client.Client, *lateConn) {
	leader := c.Coordinators[c.Leader(t)].API
	late := new(lateConn)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != leader {
			return c.Dial(ctx, network, address)
		}
		late.mu.Lock()
		defer late.mu.Unlock()
		if late.Conn != nil {
			return nil, errors.New("cut off")
		}
		late.Conn = must(net.Dial(network, address))(t)
		t.Cleanup(func() { _ = late.Conn.Close() })
		return late, nil
	}
	job := must(client.New(client.Config{Coordinators: c.APIAddresses(), Token: c.TenantTokens["ads"], CA: c.Authority.PEM(), Dial: dial}))(t)
	t.Cleanup(func() { _ = job.Close() })
	forwarded := func() (n uint64) {
		for _, m := range c.Members {
			n += m.Stats().Forwarded
		}
		return n
	}
	eventually(t, "calls to go straight to the leader", func() bool {
		before := forwarded()
		must(job.List(patient(t), client.Filter{}))(t)
		return forwarded() == before
	})
	late.mu.Lock()
	defer late.mu.Unlock()
	late.cut = true
	return job, late
}

func TestALateCopyOfARegistrationHasNoEffect(t *testing.T) {
	testenv.Long(t)
	wanted := client.Registration{Name: "late", Hosts: []string{"h1"}}
	drain := func(t *testing.T, c *cluster, on bool) {
		must(connect(t, c, "admin").Admin().PutHost(patient(t), &apiv1.PutHostRequest{Name: "h1", Draining: proto.Bool(on)}))(t)
	}
	refuse := func(t *testing.T, c *cluster, job *client.Client) {
		if _, err := job.TryRegister(patient(t), wanted); !errors.As(err, new(*client.Refusal)) {
			t.Fatalf("got %v, want a refusal", err)
		}
		drain(t, c, false)
	}
	for name, story := range map[string]func(*testing.T, *cluster, *client.Client){
		"after a refusal": func(t *testing.T, c *cluster, job *client.Client) {
			drain(t, c, true)
			refuse(t, c, job)
		},
		"after a refusal in a later call": func(t *testing.T, c *cluster, job *client.Client) {
			drain(t, c, true)
			hasty, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			if _, err := job.TryRegister(hasty, wanted); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("got %v, want no answer", err)
			}
			refuse(t, c, job)
		},
		"after its coflow is forgotten": func(t *testing.T, c *cluster, job *client.Client) {
			ctx := patient(t)
			must(connect(t, c, "admin").Admin().UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{Retained: proto.Uint32(1)}}))(t)
			for _, r := range []client.Registration{wanted, {Name: "next"}} {
				must(job.Cancel(ctx, must(job.TryRegister(ctx, r))(t).ID, "done"))(t)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := coordinatortest.New(t, 3)
			job, late := cutFromLeader(t, c)
			story(t, c, job)
			late.deliver(t)
			other := connect(t, c, "ads")
			must(other.Register(patient(t), client.Registration{Name: "behind it in the log"}))(t)
			if found, err := other.Find(patient(t), "", wanted.Name); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("the late copy made coflow %d, which is %v: %v", found.ID, found.State, err)
			}
		})
	}
}
