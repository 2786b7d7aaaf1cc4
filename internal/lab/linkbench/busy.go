package linkbench

import (
	"context"
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// Busy is what a pair of agents does for one process that has many backlogged streams, as a Spark executor has.
type Busy struct {
	Streams int `json:"streams"`
	Bulk
	PeakRSSMB float64        `json:"peak_rss_mb"` // of the larger agent
	SmallMS   report.Summary `json:"small_ms"`    // a 10 MB coflow of the same process meanwhile, from register to complete
}

func measureBusy(ctx context.Context, o Options, streams int) (Busy, error) {
	o.Streams = streams
	b := Busy{Streams: streams}
	err := withPair(ctx, o, false, func(c pair) (err error) {
		var samples []float64
		b.Bulk, err = scheduledBulk(ctx, c, o, func(ctx context.Context) error {
			for began := time.Now(); len(samples) == 0 || len(samples) < o.Rounds && time.Since(began) < o.Duration; {
				marks, err := scheduledSmall(ctx, c.from, c.to)
				if err := errors.Join(err, sleep(ctx, c.roundGap())); err != nil {
					return err
				}
				samples = append(samples, report.MS(marks.complete))
			}
			return nil
		})
		b.SmallMS = report.Summarize(samples)
		b.PeakRSSMB = max(peakMegabytes(c.AgentPID(0)), peakMegabytes(c.AgentPID(1)))
		return err
	})
	return b, err
}
