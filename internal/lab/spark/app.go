package spark

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

//go:embed jobs.py
var jobs string

// An App is a running Spark application that takes jobs one at a time.
type App struct {
	log     string
	orders  io.WriteCloser
	answers *os.File
	decoder *json.Decoder
	ended   <-chan struct{}
}

// Plugin is all that a tenant adds to an application to have it scheduled.
func (s *Standalone) Plugin(tenant string) Conf {
	return Conf{
		"spark.jars":                  s.options.Jar,
		"spark.plugins":               "io.shufflefair.spark.Plugin",
		"spark.shufflefair.tokenFile": s.Layout.TenantToken(tenant),
	}
}

// smallJVMs makes dozens of JVMs fit on one machine. Rows are cheap to make because they repeat themselves, so shuffles are
// left uncompressed: what crosses the network is then as large as it would be for real data.
var smallJVMs = Conf{
	"spark.executor.cores":            "1",
	"spark.executor.memory":           "800m",
	"spark.executor.extraJavaOptions": "-XX:+UseSerialGC -XX:ActiveProcessorCount=2",
	"spark.driver.extraJavaOptions":   "-XX:+UseSerialGC -XX:ActiveProcessorCount=4",
	"spark.shuffle.compress":          "false",
	"spark.ui.showConsoleProgress":    "false",
}

// Submit starts an application with so many executors on each worker, and returns when they are all there.
func (s *Standalone) Submit(ctx context.Context, name string, executorsEach int, conf Conf) (*App, error) {
	executors := executorsEach * s.Workers
	conf = smallJVMs.with(s.options.Conf).with(Conf{
		"spark.master":                         "spark://" + s.master(),
		"spark.app.name":                       name,
		"spark.cores.max":                      strconv.Itoa(executors),
		"spark.sql.warehouse.dir":              s.dir(s.Workers),
		"spark.ui.port":                        "0",
		"spark.shuffle.service.enabled":        "false",
		"spark.shuffle.reduceLocality.enabled": "false",
	}).with(conf)
	cmd := s.command(s.Workers, "python3", "-c", jobs)
	libraries, _ := filepath.Glob(filepath.Join(s.options.Home, "python", "lib", "*.zip"))
	cmd.Env = append(cmd.Env, "PYTHONPATH="+strings.Join(libraries, ":"),
		"PYSPARK_SUBMIT_ARGS="+strings.Join(conf.format("--conf '%s=%s'"), " ")+" pyspark-shell")
	a := &App{log: s.log(name)}
	answers, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd.Stdout = theirs
	a.answers = answers
	a.decoder = json.NewDecoder(answers)
	a.orders, err = cmd.StdinPipe()
	if err == nil {
		a.ended, err = s.launch(cmd, name)
	}
	if err != nil {
		answers.Close()
		return nil, err
	}
	theirs.Close()
	if _, err := a.Run(ctx, Job{"executors", executors, 0}); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// A Job names a function of jobs.py.
type Job struct {
	Name             string
	Rows, Partitions int // a row is about 1 KB
}

// A Result is a job's digest of its output, and how long the driver took over it.
type Result struct {
	Value   string
	Seconds float64
}

// Run runs a job. If ctx ends first, the application can only be closed.
func (a *App) Run(ctx context.Context, job Job) (r Result, err error) {
	err = a.call(ctx, job, &r)
	return r, err
}

// Stats are an application's totals so far, from Spark's own status pages.
type Stats struct {
	RemoteBytes               int64
	StageRetries, FailedTasks int
	Counters                  map[string]int64 // the plugin's metrics
}

// Sum adds up the counters whose names begin with prefix.
func (s Stats) Sum(prefix string) (sum int64) {
	for name, count := range s.Counters {
		if strings.HasPrefix(name, prefix) {
			sum += count
		}
	}
	return sum
}

// Stats reads the application's totals. Executors report the plugin's counters once a second.
func (a *App) Stats(ctx context.Context) (Stats, error) {
	var answer struct{ Value Stats }
	err := a.call(ctx, Job{Name: "stats"}, &answer)
	return answer.Value, err
}

func (a *App) call(ctx context.Context, job Job, into any) error {
	defer context.AfterFunc(ctx, func() { a.answers.Close() })()
	json.NewEncoder(a.orders).Encode([]any{job.Name, job.Rows, job.Partitions}) // a failure shows when reading
	var line json.RawMessage
	if err := a.decoder.Decode(&line); err != nil {
		log, _ := os.ReadFile(a.log)
		return fmt.Errorf("no answer to %s (%w, %v); %s ends:\n%s", job.Name, err, ctx.Err(), a.log, log[max(0, len(log)-4000):])
	}
	var failure struct{ Error string }
	json.Unmarshal(line, &failure)
	if failure.Error != "" {
		return fmt.Errorf("%s failed: %s", job.Name, failure.Error)
	}
	return json.Unmarshal(line, into)
}

// Close asks the application to stop. One that is stuck in a job is left for the Standalone to kill.
func (a *App) Close() {
	a.orders.Close()
	select {
	case <-a.ended:
	case <-time.After(10 * time.Second):
	}
	a.answers.Close()
}
