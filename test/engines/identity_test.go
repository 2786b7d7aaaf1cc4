package engines

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// newStory starts an engine with its connector, and takes the result of a job with no fault for the right one.
func newStory(r *rig, name, order string) *story {
	engines[name](r, true)
	s := &story{rig: r, prefix: name + "/", stock: r.run(order, nil), seen: map[client.ID]bool{}}
	if strings.HasPrefix(s.stock, "failed") {
		r.Fatal(s.stock)
	}
	s.expectEnds(client.Complete)
	return s
}

func (r *rig) nft(host int, rules string) string {
	r.Helper()
	out, err := r.command(host, nil, "nft", rules).CombinedOutput()
	if err != nil {
		r.Fatalf("nft: %v: %s", err, out)
	}
	return string(out)
}

// E1 and E2. The hosts could schedule in place, so only encrypt_payload gives them tunnels.
func TestAConnectorUsesNoConnectionThatMissedItsTunnel(t *testing.T) {
	t.Parallel()
	for name := range engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(newRig(t, true, func(c *config.Cluster) { c.EncryptPayload = true }), name, job)
			s.nft(1, fmt.Sprintf("add table ip t; add chain ip t out { type nat hook output priority 0; }; "+
				"add rule ip t out ip daddr 127.128.0.0/9 ip protocol tcp limit rate 1/day burst 1 packets counter dnat to %s:%d", s.ip(1), workerPort))
			s.expectStock(s.run(job, nil))
			if rules := s.nft(1, "list table ip t"); !strings.Contains(rules, "counter packets 1 ") {
				t.Errorf("no connection was led to the wrong worker: %s", rules)
			}
			if log, _ := os.ReadFile(filepath.Join(s.dir, "jobmanager.log")); strings.Contains(string(log), "PartitionNotFound") {
				t.Error("Flink asked the wrong producer")
			}
		})
	}
}

func TestDasksBarrierAwaitsShardsThatWereSentTwice(t *testing.T) {
	t.Parallel()
	s := newStory(newRig(t, false, nil), "dask", "12")
	s.expectStock(s.run("12 slow", func() {
		time.Sleep(2 * time.Second) // The last shards arrive.
		s.outage(fault.KillAgent, 0)
		s.outage(fault.KillAgent, 1)
	}))
}
