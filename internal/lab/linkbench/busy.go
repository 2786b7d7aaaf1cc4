package linkbench

import (
	"context"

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
		b.Bulk, err = scheduledBulk(ctx, c, o, func(ctx context.Context) (err error) {
			b.SmallMS, err = timeRounds(ctx, o, c.roundGap(), func() error {
				_, err := scheduledSmall(ctx, c.from, c.to)
				return err
			})
			return err
		})
		b.PeakRSSMB = max(peakMegabytes(c.AgentPID(0)), peakMegabytes(c.AgentPID(1)))
		return err
	})
	return b, err
}
