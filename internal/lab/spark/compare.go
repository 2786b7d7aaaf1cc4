package spark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A Comparison sets stock Spark against Spark with the plugin, on the same links, by turns. In each turn one tenant
// sorts alone, and then again while another runs short queries on executors of its own.
type Comparison struct {
	Home, Jar     string       `json:"-"`
	Workers       int          `json:"workers"`
	Link          coflow.Rate  `json:"link_bytes_per_s"` // 0 leaves the links unshaped
	Congestion    string       `json:"congestion"`
	Rounds        int          `json:"rounds"`
	SortBytes     coflow.Bytes `json:"sort_bytes"`
	SortExecutors int          `json:"sort_executors_per_worker"`
	QueryBytes    coflow.Bytes `json:"query_bytes"`
	TPCDS         bool         `json:"tpcds,omitempty"` // The queries are TPC-DS's at scale 1, and QueryBytes does not apply.
	// QueryEvery is the queries' period, so that both sides are offered the same work. A late query delays the next.
	QueryEvery time.Duration `json:"query_every_ns"`
	Secured    bool          `json:"secured"`        // with Spark's authentication and encryption
	InPlace    bool          `json:"in_place"`       // and not through tunnels
	Only       string        `json:"only,omitempty"` // if set, the one tenant that has the plugin in a scheduled turn
}

// A Turn is one side's share of a round. Times are in seconds.
type Turn struct {
	Scheduled    bool           `json:"scheduled"`
	SortAlone    float64        `json:"sort_alone_s"`
	QueriesAlone report.Summary `json:"queries_alone_s"`
	Sort         float64        `json:"sort_s"`
	Queries      []float64      `json:"queries_s"`
	RemoteBytes  int64          `json:"remote_bytes"`    // by Spark's count
	Tunnelled    int64          `json:"tunnelled_bytes"` // by the coordinators'
	InPlace      int64          `json:"in_place_bytes"`  // by the plugin's
	Fallbacks    int64          `json:"fallbacks"`
}

// The tenants.
const (
	Sorters = "sorters"
	Askers  = "askers"
)

const (
	// fullSpeed is the port for which the queues' thresholds are meant. Slower links scale them down.
	fullSpeed = 25_000 * coflow.Mbps
	// headroom leaves room on the links for the agents' own messages, and for Spark's.
	headroom = 0.03
)

// Run needs netns.Isolate and cluster.RunChild to have been called. It keeps its logs only if it fails.
func (c Comparison) Run(ctx context.Context, progress io.Writer) (turns []Turn, err error) {
	err = c.onCluster(ctx, func(s *Standalone) error {
		queries, err := c.prepareQueries(ctx, s, progress)
		if err != nil {
			return err
		}
		for i := range 2 * c.Rounds {
			turn := Turn{Scheduled: i%2 == 1}
			if err := c.runTurn(ctx, s, queries, &turn); err != nil {
				return err
			}
			turns = append(turns, turn)
			fmt.Fprintf(progress, "round %d, %v\n", i/2+1, turn)
		}
		return nil
	})
	return turns, err
}

func (c Comparison) onCluster(ctx context.Context, work func(*Standalone) error) (err error) {
	network, err := netns.New(netns.Config{Hosts: c.Workers + 1, Rate: c.Link, Congestion: c.Congestion})
	if err != nil {
		return err
	}
	defer network.Close()
	o := cluster.Options{
		Hosts: c.Workers + 1, Network: network, Capacity: fullSpeed, Settings: coflow.DefaultSettings(),
		Tenants: []config.Tenant{{Name: Sorters, Weight: 1}, {Name: Askers, Weight: 1}},
	}
	if c.Link > 0 {
		o.Capacity = (1 - headroom) * network.Goodput()
		o.Settings.Scale = float64(fullSpeed / c.Link)
	}
	if c.InPlace {
		inPlace, err := cluster.InPlaceOn(network)
		if err != nil {
			return err
		}
		if c.Only != "" { // The tenant that lacks the plugin is then scheduled as one that claims nothing.
			inPlace.UnclaimedPorts = tunnelPorts
			inPlace.DefaultTenant = map[string]string{Sorters: Askers, Askers: Sorters}[c.Only]
		}
		o.Edit = func(c *config.Cluster) { c.InPlace = inPlace }
	}
	o.Dir, err = os.MkdirTemp("", "shufflefair-spark-")
	if err != nil {
		return err
	}
	var conf Conf
	if c.Secured {
		conf = secured
	}
	starting, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	s, err := Start(starting, Options{Home: c.Home, Jar: c.Jar, Cluster: o, Conf: conf})
	if err != nil {
		return err
	}
	if err = errors.Join(work(s), s.Close()); err == nil || ctx.Err() != nil {
		os.RemoveAll(o.Dir)
	}
	return err
}

func (t Turn) String() string {
	side := "stock:    "
	queries := report.Summarize(t.Queries)
	if t.Scheduled {
		side = "scheduled:"
	}
	return fmt.Sprintf("%s alone: sort %.1f s, queries p50 %.2f s, p95 %.2f s; together: sort %.1f s, %d queries p50 %.2f s, p95 %.2f s",
		side, t.SortAlone, t.QueriesAlone.P50, t.QueriesAlone.P95, t.Sort, len(t.Queries), queries.P50, queries.P95)
}

// runTurn starts both applications afresh, so that no turn inherits a warmer JVM than another.
func (c Comparison) runTurn(ctx context.Context, s *Standalone, queries *querySet, t *Turn) error {
	// With one map task for each executor, every host has as much to send in every turn. The reducers come in four waves.
	mappers := c.SortExecutors * c.Workers
	sort := Job{"large_sort", int(c.SortBytes / coflow.KB), mappers}
	before, err := s.Tunnelled(ctx)
	if err != nil {
		return err
	}
	var sorter, asker *App
	defer func() {
		for _, app := range []*App{sorter, asker} {
			if app != nil {
				app.Close()
			}
		}
	}()
	prepare := func(app **App, tenant string, executors int, warmUp *querySet, times int) func() error {
		conf := warmUp.conf.with(Conf{"spark.sql.shuffle.partitions": fmt.Sprint(4 * mappers)})
		if t.Scheduled && (c.Only == "" || c.Only == tenant) {
			conf = conf.with(s.Plugin(tenant))
		} else if t.Scheduled { // In a stock turn the executors take random ports, which no agent schedules.
			conf = conf.with(Conf{"spark.blockManager.port": fmt.Sprint(tunnelPorts[0].First), "spark.driver.blockManager.port": "0"})
		}
		return func() (err error) {
			*app, err = s.Submit(ctx, tenant, executors, conf)
			if err == nil {
				_, err = warmUp.repeat(ctx, *app, times)
			}
			return err
		}
	}
	var both errgroup.Group
	both.Go(prepare(&sorter, Sorters, c.SortExecutors, newQuerySet(Job{sort.Name, sort.Rows / 20, mappers}), 2))
	both.Go(prepare(&asker, Askers, 1, queries, 10))
	if err := both.Wait(); err != nil {
		return err
	}

	alone, err := queries.repeat(ctx, asker, 9)
	if err != nil {
		return err
	}
	t.QueriesAlone = report.Summarize(alone)
	if alone, err = newQuerySet(sort).repeat(ctx, sorter, 1); err != nil {
		return err
	}
	t.SortAlone = alone[0]
	if err := c.together(ctx, t, sorter, sort, asker, queries); err != nil {
		return err
	}
	scheduled := map[string][]*App{"": {sorter, asker}, Sorters: {sorter}, Askers: {asker}}
	return c.checkScheduled(ctx, s, t, before, scheduled[c.Only]...)
}

func (c Comparison) together(ctx context.Context, t *Turn, sorter *App, sort Job, asker *App, queries *querySet) error {
	sorted := make(chan error, 1)
	go func() {
		r, err := sorter.Run(ctx, sort)
		t.Sort = r.Seconds
		sorted <- err
	}()
	for due := time.Tick(c.QueryEvery); ; {
		seconds, err := queries.time(ctx, asker, len(t.Queries))
		if err != nil {
			return errors.Join(err, <-sorted)
		}
		t.Queries = append(t.Queries, seconds)
		select {
		case err := <-sorted:
			return err
		case <-due:
		}
	}
}

// checkScheduled makes sure that a scheduled turn was one: a plugin that let bytes past would look very fast.
func (c Comparison) checkScheduled(ctx context.Context, s *Standalone, t *Turn, before int64, apps ...*App) error {
	after, err := s.Tunnelled(ctx)
	if err != nil {
		return err
	}
	t.Tunnelled = after - before
	for _, app := range apps {
		stats, err := app.Stats(ctx)
		if err != nil {
			return err
		}
		t.RemoteBytes += stats.RemoteBytes
		t.InPlace += stats.Counters["inPlaceBytes"]
		t.Fallbacks += stats.Sum("fallbacks.")
	}
	if t.Scheduled && (t.Fallbacks > 0 || t.Tunnelled < t.RemoteBytes) {
		return fmt.Errorf("of %d bytes that Spark fetched, %d were tunnelled, with %d fallbacks", t.RemoteBytes, t.Tunnelled, t.Fallbacks)
	}
	if t.Scheduled && c.InPlace && t.InPlace < t.RemoteBytes/2 { // The plugin reports its counts only once a second.
		return fmt.Errorf("of %d bytes that Spark fetched, %d were scheduled in place: the agents' logs say why", t.RemoteBytes, t.InPlace)
	}
	return nil
}

// countPatience is how long after its end a coflow's count may still rise. An executor keeps its connections for a second.
const countPatience = 3 * time.Second

// Tunnelled waits until all of Spark's coflows have ended, and returns the bytes that the agents have delivered for them all.
func (s *Standalone) Tunnelled(ctx context.Context) (total int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	coflows, err := s.Admin.List(ctx, client.Filter{})
	for _, cf := range coflows {
		if !strings.HasPrefix(cf.Name, "spark/") {
			continue
		}
		ended, err := s.Admin.Wait(ctx, cf.ID)
		if !ended.State.Ended() {
			return 0, fmt.Errorf("waiting for the end of %s: %w", cf.Name, err)
		}
		// The driver's word ends a coflow before its hosts have told their last bytes. After a fault no count becomes exact.
		for ended.ServiceIsLowerBound && time.Since(ended.EndedAt) < countPatience && clock.Pause(ctx, 20*time.Millisecond) {
			if ended, err = s.Admin.Get(ctx, cf.ID); err != nil {
				return 0, fmt.Errorf("waiting for the count of %s: %w", cf.Name, err)
			}
		}
		total += max(ended.Service, ended.ServiceSaved)
	}
	return total, err
}

// Ratios are the scheduled side's figures over the stock side's: queries pooled, and sorts by their medians.
type Ratios struct {
	QueryP95  float64 `json:"query_p95"`
	Sort      float64 `json:"sort"`
	SortAlone float64 `json:"sort_alone"`
}

// Summarize sums up the turns.
func Summarize(turns []Turn) Ratios {
	ratio := func(pick func(Turn) []float64, figure func(report.Summary) float64) float64 {
		sides := map[bool][]float64{}
		for _, t := range turns {
			sides[t.Scheduled] = append(sides[t.Scheduled], pick(t)...)
		}
		return figure(report.Summarize(sides[true])) / figure(report.Summarize(sides[false]))
	}
	median := func(s report.Summary) float64 { return s.P50 }
	return Ratios{
		QueryP95:  ratio(func(t Turn) []float64 { return t.Queries }, func(s report.Summary) float64 { return s.P95 }),
		Sort:      ratio(func(t Turn) []float64 { return []float64{t.Sort} }, median),
		SortAlone: ratio(func(t Turn) []float64 { return []float64{t.SortAlone} }, median),
	}
}
