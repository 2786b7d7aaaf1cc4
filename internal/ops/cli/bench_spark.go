package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/spark"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func init() { register("bench", newBenchSparkCommand) }

func newBenchSparkCommand() *cobra.Command {
	var c spark.Comparison
	link := config.Rate(300 * coflow.Mbps)
	cmd := &cobra.Command{
		Use:   "spark",
		Short: "Compare Apache Spark with and without the plugin, on links that the kernel shapes",
		Long: `Spark starts a cluster and a standalone Spark, with each host in a network namespace. One tenant runs a large sort, alone and
then while another runs short queries. Stock and scheduled applications take turns. It needs Java, Python and the plugin's jar,
and fetches Spark with pip.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	version := flags.String("spark", spark.Versions[len(spark.Versions)-1], "the `version` of Spark")
	flags.StringVar(&c.Jar, "jar", "spark/target/shufflefair-spark.jar", "the plugin's `file`")
	flags.IntVar(&c.Workers, "workers", 6, "how many hosts run executors")
	flags.Var(&link, "link", "the speed of each host's link")
	// This shows the plugin's own cost, and speeds up no real job. It is off because the cores are then the bottleneck, and
	// there is nothing to schedule. Turn it on with --idle. See journal/decisions/warm-connections.md.
	unshaped := flags.Bool("unshaped", false, "leave the links as fast as the machine is, and tell the agents 25Gbps")
	flags.StringVar(&c.Congestion, "congestion", "cubic", "TCP's congestion control, on both sides")
	flags.IntVar(&c.Rounds, "rounds", 3, "how many turns each side gets")
	sortMB := flags.Int("sort-mb", 6000, "the size of the sort")
	flags.IntVar(&c.SortExecutors, "sort-executors", 2, "the sort's executors on each worker; the queries have one")
	queryMB := flags.Int("query-mb", 30, "the size of a query's shuffle")
	// This shows the gain of queries that mostly compute. It is off because a turn then takes a minute longer. Turn it on to
	// judge the gain of SQL. See journal/measurements/a-real-clusters-targets.md.
	flags.BoolVar(&c.TPCDS, "tpcds", false, "take seven short TPC-DS queries at scale 1, whose tables and text pip fetches")
	flags.DurationVar(&c.QueryEvery, "query-every", 3*time.Second, "the time from one query's start to the next one's")
	// This includes the handshakes of a secured Spark in the times; their cost was not measured by itself. It is off as it is
	// in stock Spark. Turn it on if your Spark is secured. See journal/decisions/warm-connections.md.
	flags.BoolVar(&c.Secured, "secured", false, "turn on Spark's authentication and encryption")
	// With this, the p95 of queries beside a sort was 2.52 times better than stock Spark's. It is off because it needs root.
	// Turn it on if your agents will schedule in place. See journal/decisions/promises-in-place.md.
	flags.BoolVar(&c.InPlace, "in-place", false, "schedule Spark's own connections, and use no tunnels; it needs root")
	flags.StringVar(&c.Only, "only", "", "give the plugin to one `tenant` only: "+spark.Sorters+" or "+spark.Askers+"; with --in-place the other's ports are in unclaimed_ports")
	// This shows what the plugin costs a job that is alone: about 15% for a tiny query in place. It is off because the gain
	// shows only when jobs compete. Turn it on after a change to the plugin. See journal/decisions/promises-in-place.md.
	idle := flags.Bool("idle", false, "time a tiny query, a query with three joins and the sort, each alone on the sort's executors")
	cmd.MarkFlagsMutuallyExclusive("link", "unshaped")
	cmd.MarkFlagsMutuallyExclusive("idle", "only")
	cmd.MarkFlagsMutuallyExclusive("tpcds", "idle")
	cmd.MarkFlagsMutuallyExclusive("tpcds", "query-mb")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if c.Workers < 2 || min(c.Rounds, c.SortExecutors, *sortMB, *queryMB) < 1 || c.QueryEvery <= 0 {
			return badInputf("use at least 2 workers, and more than 0 of everything else")
		}
		if c.Only != "" && c.Only != spark.Sorters && c.Only != spark.Askers {
			return badInputf("--only is %q: use %s or %s", c.Only, spark.Sorters, spark.Askers)
		}
		c.SortBytes = coflow.Bytes(*sortMB) * coflow.MB
		c.QueryBytes = coflow.Bytes(*queryMB) * coflow.MB
		if !*unshaped {
			c.Link = coflow.Rate(link)
		}
		if _, err := os.Stat(c.Jar); err != nil {
			return badInputf("%w: build the plugin with 'make spark', or pass --jar", err)
		}
		c.Jar, err = filepath.Abs(c.Jar)
		if err != nil {
			return err
		}
		c.Home, err = spark.Fetch(cmd.Context(), *version, cmd.ErrOrStderr())
		if err == nil && c.TPCDS {
			_, err = spark.FetchTPCDS(cmd.Context(), cmd.ErrOrStderr())
		}
		if err != nil {
			return err
		}
		if err := netns.Isolate(); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "real Spark %s on %d workers of one machine; a turn takes a minute or two\n", *version, c.Workers)
		if *idle {
			return benchIdleSpark(cmd, c, *version)
		}
		turns, err := c.Run(cmd.Context(), cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		verdict := spark.Summarize(turns)
		result := map[string]any{"kind": "real", "spark": *version, "setup": c, "turns": turns, "scheduled_over_stock": verdict}
		return emit(cmd, result, func(w io.Writer) {
			fmt.Fprintf(w, "with the plugin, the short queries' p95 is %.2f times better\n", 1/verdict.QueryP95)
			fmt.Fprintf(w, "the sort takes %+.1f%% beside them, and %+.1f%% alone\n", 100*(verdict.Sort-1), 100*(verdict.SortAlone-1))
		})
	}
	return cmd
}

func benchIdleSpark(cmd *cobra.Command, c spark.Comparison, version string) error {
	costs, err := c.RunIdle(cmd.Context(), cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	return emit(cmd, map[string]any{"kind": "real", "spark": version, "setup": c, "costs": costs}, func(w io.Writer) {
		for _, cost := range costs {
			fmt.Fprintln(w, cost)
		}
	})
}
