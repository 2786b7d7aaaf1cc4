package metrics

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

func TestMarginsShowABrokenPromise(t *testing.T) {
	stats := agent.Stats{Core: host.Stats{Capacity: 1000, Slice: 0.1, Extremes: host.Extremes{Stall: 1500 * time.Millisecond}}}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		scrape(out).margins(stats, survey.Shares{1: {Entitled: 10, Received: 9000}, 2: {Entitled: 500, Received: 200}})
	}))
	families, err := registry.Gather()
	got := map[string]float64{}
	for _, f := range families {
		got[strings.TrimPrefix(f.GetName(), prefix)] = f.Metric[0].Gauge.GetValue()
	}
	if err != nil || got["share_shortfall_seconds"] != 3 || got["longest_stall_seconds"] != 1.5 {
		t.Errorf("one tenant's plenty must not hide another's want: %v, %v", got, err)
	}
}
