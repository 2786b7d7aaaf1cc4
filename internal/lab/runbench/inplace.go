package runbench

import (
	"context"
	"errors"
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// These are the terms of port_capacity.
const (
	capacityWindow = load.SentWindow
	capacityLimit  = 1.05
)

// checkInPlace returns the reason why some agent cannot schedule in place.
func checkInPlace(ctx context.Context, c *cluster.Cluster) error {
	for host := range c.Config.Hosts {
		agent, err := c.Caller(host)
		if err != nil {
			return err
		}
		if state, err := agent.InPlace(ctx); err != nil {
			return err
		} else if !state.Enabled {
			return errors.New(state.Reason)
		}
	}
	return nil
}

// A sentJudge holds what TCP sends to the terms of port_capacity. It excuses nothing.
type sentJudge struct {
	capacity coflow.Rate
	found    report.Verdict // Its times are by the machine's clock.
}

func newSentJudge(capacity coflow.Rate) *sentJudge {
	return &sentJudge{capacity, report.Verdict{Held: true, Limit: capacityLimit, Unit: "of capacity"}}
}

func (j *sentJudge) see(at coflow.Time, host coflow.Host, side coflow.Side, rate coflow.Rate) {
	v := &j.found
	load := report.Round(float64(rate / j.capacity))
	v.Checked++
	v.Worst = max(v.Worst, load)
	if load <= capacityLimit {
		return
	}
	v.Held = false
	v.Broken++
	if len(v.Examples) < 3 {
		what := fmt.Sprintf("TCP sent %.3f of the capacity of host %d's %v port", load, host, side)
		v.Examples = append(v.Examples, report.Violation{AtMS: report.MS(at), What: what})
	}
}

// verdict may be called once, after the last see.
func (j *sentJudge) verdict(origin coflow.Time) *report.Verdict {
	for i := range j.found.Examples {
		j.found.Examples[i].AtMS -= report.MS(origin)
	}
	return &j.found
}

// withSent adds the verdict on what TCP sent to the one on what the gates granted.
func withSent(v, sent report.Verdict) report.Verdict {
	v.Held = v.Held && sent.Held
	v.Checked += sent.Checked
	v.Broken += sent.Broken
	v.Worst = max(v.Worst, sent.Worst)
	v.Examples = append(v.Examples, sent.Examples...)
	return v
}
