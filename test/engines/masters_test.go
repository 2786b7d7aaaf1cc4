package engines

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Flink may restart no task here, so each fault must cost only time.
func TestJobsFailOnlyWhenTheyShould(t *testing.T) {
	t.Parallel()
	for name := range engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, false, nil)
			r.flinkRestarts = 0
			s := newStory(r, name, job)
			step := func(what string, do func()) {
				t.Run(what, func(step *testing.T) {
					r.T = step
					defer func() { r.T = t }()
					do()
				})
			}
			step("a late cancel", s.cancelLate)
			step("a drain", s.drain)
			step("a paused agent", s.pauseMastersAgent)
			step("a replaced token", s.replaceToken)
			if name == "flink" { // Dask waits for its turn.
				step("a full queue", s.fillQueue)
				step("a queue whose time runs out", s.outlastQueue)
				step("a rotated token", s.rotateToken)
			}
		})
	}
}

// E7
func (s *story) cancelLate() {
	held := filepath.Join(s.dir, "held")
	s.check(os.Mkdir(held, 0o755))
	s.expectFailure(s.run(job+" held", func() {
		s.await("tasks that need the network no more", func() bool {
			tasks, _ := os.ReadDir(held)
			return len(tasks) == hosts
		})
		_, err := s.Admin.Cancel(s.Context(), s.fresh()[0].ID, "enough")
		s.check(err)
		time.Sleep(5 * time.Second) // The job's last work takes so long.
		s.check(os.RemoveAll(held))
	}), "cancelled")
	s.expectEnds(client.Cancelled)
}

// E6
func (s *story) drain() {
	set := func(on bool) {
		_, err := s.Admin.Admin().PutHost(s.Context(), &apiv1.PutHostRequest{Name: cluster.HostName(2), Draining: &on})
		s.check(err)
	}
	set(true)
	defer set(false)
	s.expectStock(s.run(job, nil))
	s.expectEnds(client.Complete)
}

// runUntilMended starts a job while a fault lasts, for longer than Flink waits for a partition's registration.
func (s *story) runUntilMended(mend func() error) {
	mended := make(chan error, 1)
	time.AfterFunc(14*time.Second, func() { mended <- mend() })
	result := s.run(job, nil)
	s.check(<-mended)
	s.expectStock(result)
}

// E4
func (s *story) pauseMastersAgent() {
	resume, err := s.Inject(s.Context(), fault.PauseAgent, 0)
	s.check(err)
	s.runUntilMended(resume)
}

// EB1. Only the agents can encrypt, so no connection may pass them by.
func (s *story) fillQueue() {
	for host := range hosts {
		s.nft(host, fmt.Sprintf("add table ip t; add chain ip t in { type filter hook input priority 0; }; "+
			"add rule ip t in iifname != lo tcp sport %d meta length > 200 counter", workerPort))
	}
	_, err := s.Client(cluster.DefaultTenant, 0).Register(s.Context(), client.Registration{Name: "first"})
	s.check(err)
	_, err = s.Admin.Admin().PutTenant(s.Context(), &apiv1.PutTenantRequest{Name: cluster.DefaultTenant, MaxActive: new(uint32(1))})
	s.check(err)
	s.await("a job that is not admitted, once the agent's quota is gone", func() bool {
		s.expectStock(s.run(job, nil))
		log, _ := os.ReadFile(filepath.Join(s.dir, "jobmanager.log"))
		return bytes.Contains(log, []byte("not_admitted"))
	})
	for host := range hosts {
		if rules := s.nft(host, "list table ip t"); !strings.Contains(rules, "counter packets 0 ") {
			s.Errorf("payload has reached host %d outside a tunnel: %s", host, rules)
		}
	}
}

// QC3. The queue is still full.
func (s *story) outlastQueue() {
	_, err := s.Admin.Admin().UpdateSettings(s.Context(), &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{QueueFor: durationpb.New(time.Second)}})
	s.check(err)
	s.expectStock(s.run(job, nil))
}

// QC13. The queue is still full, and the JobManager has the old token's standing ticket.
func (s *story) rotateToken() {
	gate := filepath.Join(s.dir, "producing")
	s.check(os.Mkdir(gate, 0o755))
	fmt.Fprintln(s.orders, job)
	s.await("the producers", func() bool {
		tasks, _ := os.ReadDir(gate)
		return len(tasks) == hosts
	})
	next, err := s.Admin.Admin().CreateToken(s.Context(), &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant})
	s.check(err)
	s.check(os.WriteFile(s.Layout.TenantToken(cluster.DefaultTenant), []byte(next.Token), 0o600))
	_, err = s.Admin.Admin().RevokeToken(s.Context(), &apiv1.RevokeTokenRequest{Id: trust.HashToken(s.Secrets.TenantTokens[cluster.DefaultTenant]).ID()})
	s.check(err)
	s.check(os.RemoveAll(gate))
	s.expectStock(s.result())
}

// E5
func (s *story) replaceToken() {
	path := s.Layout.TenantToken(cluster.DefaultTenant)
	token, err := os.ReadFile(path)
	s.check(err)
	s.check(os.Truncate(path, 0))
	s.runUntilMended(func() error { return os.WriteFile(path, token, 0o600) })
}
