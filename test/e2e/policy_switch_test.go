package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// failOnAgentPanic fails the test with the start of a panic, if any node has logged one.
func (s site) failOnAgentPanic(t *testing.T) {
	t.Helper()
	if _, trace, found := strings.Cut(s.logs(), "panic: "); found {
		t.Fatalf("%d agents have died, the first with: %s", strings.Count(s.logs(), "panic: "), trace[:min(len(trace), 900)])
	}
	check(t, s.Err())
}

// One tenant keeps a port busy with small shuffles, and so is over its allowance. Another is there too.
// The scale makes the ports of 20 Mbps behave as ports of 25 Gbps do.
func TestAgentsSurviveAChangeOfPolicyWhileATenantIsOverItsAllowance(t *testing.T) {
	testenv.Long(t)
	for _, policy := range []string{"fair", "aalo", "aalo-strict"} {
		t.Run(policy, func(t *testing.T) {
			s := newSite(t)
			s.admin(t, "settings --scale 1250")
			s.startBulkFlow(t, "bob", 0, 1)
			for range 12 {
				go func() {
					for stop := time.Now().Add(8 * time.Second); time.Now().Before(stop) && s.oneFlowCoflow(t, "ann", 0, 2, 24_000) == nil; {
					}
				}()
			}
			time.Sleep(3 * time.Second)
			s.admin(t, "settings --policy "+policy)
			time.Sleep(2 * time.Second)
			s.failOnAgentPanic(t)
		})
	}
}

// A large shuffle rests between two waves while the policy changes.
func TestAgentsSurviveAChangeOfPolicyBetweenTwoWaves(t *testing.T) {
	testenv.Long(t)
	for _, policy := range []string{"fair", "aalo"} {
		t.Run(policy, func(t *testing.T) {
			s := newSite(t)
			s.admin(t, "settings --scale 12500") // 4 MB then stand for 50 GB
			cf := s.register(t, "ann")
			check(t, s.moveWave(t, cf, "ann", 0, 0, 2, 4_000_000))
			time.Sleep(time.Second)
			s.admin(t, "settings --policy "+policy)
			time.Sleep(time.Second)
			done := make(chan error, 1)
			go func() { done <- s.moveWave(t, cf, "ann", 1, 0, 2, 100_000) }()
			select {
			case err := <-done:
				s.failOnAgentPanic(t)
				check(t, err)
			case <-time.After(5 * time.Second):
				s.failOnAgentPanic(t)
				t.Fatal("the second wave did not arrive")
			}
		})
	}
}

func (s site) oneFlowCoflow(t *testing.T, tenant string, from, to, size int) error {
	c := s.Client(tenant, from)
	cf, err := c.Register(t.Context(), client.Registration{})
	if err == nil {
		err = s.moveWave(t, cf, tenant, 0, from, to, size)
	}
	if err == nil {
		_, err = c.Seal(t.Context(), cf.ID, client.FirstFlows(1))
	}
	return err
}

// moveWave moves one flow of a coflow.
func (s site) moveWave(t *testing.T, cf client.Coflow, tenant string, flow uint64, from, to, size int) error {
	reader, err := s.Client(tenant, to).Receive(t.Context(), cf.Ticket, client.Flow{ID: flow})
	if err != nil {
		return err
	}
	go func() { _, _ = reader.WriteTo(&bulkFlow{}) }()
	writer, err := s.Client(tenant, from).Send(t.Context(), cf.Ticket, client.Flow{ID: flow}, cluster.HostName(to))
	if err != nil {
		return err
	}
	if _, err := writer.Write(make([]byte, size)); err != nil {
		return err
	}
	return writer.Close()
}
