package engines

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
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

// E5
func (s *story) replaceToken() {
	path := s.Layout.TenantToken(cluster.DefaultTenant)
	token, err := os.ReadFile(path)
	s.check(err)
	s.check(os.Truncate(path, 0))
	s.runUntilMended(func() error { return os.WriteFile(path, token, 0o600) })
}
