package spark

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// secured turns on Spark's authentication and encryption, which make a new connection dear.
var secured = Conf{
	"spark.authenticate":           "true",
	"spark.authenticate.secret":    "not-much-of-a-secret",
	"spark.network.crypto.enabled": "true",
}

// A Cost is how long one job takes with nothing else on the network, in seconds.
type Cost struct {
	Job       string         `json:"job"`
	Stock     report.Summary `json:"stock_s"`
	Scheduled report.Summary `json:"scheduled_s"`
}

func (c Cost) String() string {
	return fmt.Sprintf("%s: p50 %.0f ms stock and %.0f ms scheduled, %+.1f%%", c.Job, 1000*c.Stock.P50, 1000*c.Scheduled.P50, 100*(c.Scheduled.P50/c.Stock.P50-1))
}

// A trial is a job and how often it is timed in a round. It runs as often again beforehand, to warm the JVMs.
type trial struct {
	job   Job
	times int
}

// RunIdle measures what the plugin costs where it has nothing to gain. A stock and a scheduled application take turns
// job by job, so that a drift of the machine affects both alike. Each round has fresh ones.
func (c Comparison) RunIdle(ctx context.Context, progress io.Writer) (costs []Cost, err error) {
	executors := c.SortExecutors * c.Workers
	trials := []trial{
		{Job{"query", 100 * executors, executors}, 40},
		{Job{"joins", 20_000, executors}, 8},
		{Job{"large_sort", int(c.SortBytes / coflow.KB), executors}, 3},
	}
	all := make([][2][]float64, len(trials))
	err = c.onCluster(ctx, func(s *Standalone) error {
		for round := range c.Rounds {
			seconds, err := c.idleRound(ctx, s, trials, func(cost Cost) { fmt.Fprintf(progress, "round %d, %v\n", round+1, cost) })
			if err != nil {
				return err
			}
			for i := range trials {
				for side := range all[i] {
					all[i][side] = append(all[i][side], seconds[i][side]...)
				}
			}
		}
		return nil
	})
	for i, t := range trials {
		costs = append(costs, costOf(t.job, all[i]))
	}
	return costs, err
}

func costOf(job Job, seconds [2][]float64) Cost {
	return Cost{job.Name, report.Summarize(seconds[0]), report.Summarize(seconds[1])}
}

// idleRound returns each trial's times, for the stock side and then the scheduled one.
func (c Comparison) idleRound(ctx context.Context, s *Standalone, trials []trial, tell func(Cost)) ([][2][]float64, error) {
	before, err := s.Tunnelled(ctx)
	if err != nil {
		return nil, err
	}
	conf := Conf{"spark.sql.shuffle.partitions": strconv.Itoa(2 * c.SortExecutors * c.Workers)}
	var apps [2]*App
	var starts errgroup.Group
	for side, conf := range []Conf{conf, conf.with(s.Plugin(Askers))} {
		starts.Go(func() (err error) {
			apps[side], err = s.Submit(ctx, fmt.Sprint("side", side), c.SortExecutors, conf)
			return err
		})
	}
	err = starts.Wait()
	for _, app := range apps {
		if app != nil {
			defer app.Close()
		}
	}
	if err != nil {
		return nil, err
	}
	seconds := make([][2][]float64, len(trials))
	for i, t := range trials {
		for n := range 2 * t.times {
			var results [2]Result
			for side, app := range apps {
				results[side], err = app.Run(ctx, t.job)
				if err != nil {
					return nil, err
				}
				if n >= t.times {
					seconds[i][side] = append(seconds[i][side], results[side].Seconds)
				}
			}
			if results[0].Value != results[1].Value {
				return nil, fmt.Errorf("%s gave %s with the plugin, and %s without", t.job.Name, results[1].Value, results[0].Value)
			}
		}
		tell(costOf(t.job, seconds[i]))
	}
	return seconds, c.checkScheduled(ctx, s, &Turn{Scheduled: true}, before, apps[1])
}
