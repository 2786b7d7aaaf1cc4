package httpapi

import (
	"context"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func TestOnlyALargeClustersIdleAgentHangsUpOnTheMembers(t *testing.T) {
	addresses := []string{"127.0.0.1:1"} // No call is made, so it is never dialled.
	s := &Server{node: &config.Node[config.Host]{Trust: trusttest.New(t).Agent(0)}}
	s.ctx, s.stop = context.WithCancel(t.Context())
	defer s.running.Wait()
	defer s.stop()
	if err := s.useCoordinators(addresses); err != nil {
		t.Fatal(err)
	}
	for _, story := range []struct {
		hosts   int
		idle    time.Duration
		hangsUp bool
	}{{reach.LargeCluster, time.Hour, false}, {reach.LargeCluster + 1, time.Second, false}, {reach.LargeCluster + 1, time.Hour, true}} {
		used := s.client()
		s.hangUpIfIdle(clock.Now()+story.idle, func() int { return story.hosts }, addresses)
		if hungUp := s.coordinators.Load() != used; hungUp != story.hangsUp {
			t.Errorf("%+v, but it is %v", story, hungUp)
		}
	}
}
