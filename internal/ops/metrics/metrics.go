// Package metrics serves a node's Prometheus metrics and its health. All but the histograms are read from the node's own
// counters when they are scraped, so the work that they count pays nothing for them.
//
// No label names a coflow, a flow or a peer, and only the leader has one for tenants. An agent's series are therefore
// as many on 2,000 hosts with 40 tenants as on two.
package metrics

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/web"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/ops/version"
)

const (
	prefix     = "shufflefair_"
	maxScrapes = 4 // at once
	timeout    = 10 * time.Second
)

// A Server answers until it is closed. The zero value serves nothing.
type Server struct {
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Close stops the server and waits for it.
func (s *Server) Close() error {
	if s.stop != nil {
		s.stop()
	}
	s.running.Wait()
	return nil
}

func serve(l net.Listener, h http.Handler, chores ...func(context.Context)) *Server {
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{stop: stop}
	server := &http.Server{Handler: h, ReadTimeout: timeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	// No caller is authenticated here, and a flood of connections must not use up the node's files.
	connlimit.New(slog.Default()).Guard(server)
	context.AfterFunc(ctx, func() { _ = server.Close() })
	s.running.Go(func() { _ = server.Serve(l) })
	for _, chore := range chores {
		s.running.Go(func() { chore(ctx) })
	}
	return s
}

// A node is what a coordinator and an agent have in common.
type node struct {
	address    string
	trust      *trust.Node
	problem    func() string // why it is not ready, if it is not
	outpaces   func() bool   // whether it waits for other nodes to be upgraded; it may be nil
	measure    func(scrape)
	histograms []prometheus.Collector
}

func (n node) serve(chores ...func(context.Context)) (*Server, error) {
	if n.address == "" {
		return new(Server), nil
	}
	l, err := net.Listen("tcp", n.address)
	if err != nil {
		return nil, fmt.Errorf("%w: stop whatever uses the address, or give --listen-metrics another", err)
	}
	registry := prometheus.NewRegistry()
	mux := http.NewServeMux()
	registry.MustRegister(append(n.histograms, n, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))...)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, Timeout: timeout}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		n.problem() // The call hangs if the node is deadlocked, so that the check fails.
		fmt.Fprintln(w, "alive")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		switch problem := n.problem(); {
		case problem == "":
			fmt.Fprintln(w, "ready")
		case r.URL.Query().Has("rollout") && n.outpaces != nil && n.outpaces():
			fmt.Fprintln(w, "waiting for the other members to be upgraded")
		default:
			http.Error(w, problem, http.StatusServiceUnavailable)
		}
	})
	return serve(l, mux, chores...), nil
}

// Describe says nothing, since a coordinator's metrics come and go with its leadership.
func (node) Describe(chan<- *prometheus.Desc) {}

// Collect measures the node.
func (n node) Collect(out chan<- prometheus.Metric) {
	s := scrape(out)
	s.gauge("build_info", "Always 1.", 1, "version", version.String(), "role", string(n.trust.Identity().Role))
	s.gauge("ready", "Whether /readyz passes.", flag(n.problem() == ""))
	s.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate ends.", float64(n.trust.Expires().Unix()))
	n.measure(s)
}

// A scrape takes the values for one request from Prometheus. Labels are given as a name and a value in turn.
type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.put(prometheus.GaugeValue, name, help, value, labels)
}

func (s scrape) counter(name, help string, value float64, labels ...string) {
	s.put(prometheus.CounterValue, name, help, value, labels)
}

func (s scrape) put(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	named := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, named), kind, value)
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// ProfileSocket is in an agent's data directory.
const ProfileSocket = "debug/pprof.sock"

// ServeProfiles serves Go's profiles to the agent's own user and to root. An agent knows no tokens, so those users stand
// in for administrators.
func ServeProfiles(dataDir string) (*Server, error) {
	path := filepath.Join(dataDir, ProfileSocket)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	l, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	return serve(l, web.Profiles()), nil
}
