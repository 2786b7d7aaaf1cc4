package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/inplace"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/metrics"
	"github.com/shufflefair/shufflefair/internal/tunnel"
)

// A child is this program with childArgument. It reads orders from standard input, the first to start with and others
// as its conditions change, writes one byte once it listens, and stops at the end of its input.
const childArgument = "lab-node"

// ProfileEnv names a directory in which every child leaves a CPU profile.
const ProfileEnv = "SHUFFLEFAIR_LAB_PROFILES"

type orders struct {
	Member     bool
	Dirs       []string // one for each node
	Faulty     bool
	WarmLinks  int
	Record     string
	Conditions conditions
}

// conditions are the faults that a process has to act out itself.
type conditions struct {
	Cuts       map[string]cut // by the address that is dialled
	BreakLinks bool
	LagPlanner bool
	FullDisk   bool
	SlowDisk   bool
}

var childrenCanRun bool

// RunChild runs the nodes and never returns, if this process was started by a Cluster. Otherwise it does nothing.
func RunChild() {
	childrenCanRun = true
	if len(os.Args) < 2 || os.Args[1] != childArgument {
		return
	}
	if err := new(child).run(json.NewDecoder(os.Stdin)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// A child runs the same daemons as the coordinator and agent commands do, with hooks that those have no flags for.
type child struct {
	wiring  wiring
	now     atomic.Pointer[conditions]
	closers []io.Closer
	hosts   []coflow.Host
}

func (c *child) run(input *json.Decoder) (err error) {
	var o orders
	if err := input.Decode(&o); err != nil {
		return fmt.Errorf("%s is only for `shufflefair dev` and the benchmarks to start: %w", childArgument, err)
	}
	if dir := os.Getenv(ProfileEnv); dir != "" {
		_ = os.MkdirAll(dir, 0o755) // if this fails, so does the next
		file, err := os.Create(filepath.Join(dir, filepath.Base(o.Dirs[0])+".pprof"))
		if err != nil || pprof.StartCPUProfile(file) != nil {
			return fmt.Errorf("starting a profile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	defer func() {
		for _, closer := range slices.Backward(c.closers) {
			err = errors.Join(err, closer.Close())
		}
	}()
	c.wiring.changed = make(chan struct{})
	c.adopt(o.Conditions)
	for _, dir := range o.Dirs {
		start := c.startAgent
		if o.Member {
			start = c.startMember
		}
		log := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", filepath.Base(dir))
		if err := start(o, config.Overrides{File: filepath.Join(dir, config.FileName)}, log); err != nil {
			return err
		}
	}
	if o.Record != "" && len(c.hosts) > 1 {
		c.closers = append(c.closers, watch(o.Record, c.hosts))
	}
	fmt.Println()
	c.obey(input)
	return nil
}

// obey acts out the conditions, and each change of them, until the input ends or a signal says to stop.
func (c *child) obey(input *json.Decoder) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	changes := make(chan conditions)
	go func() {
		defer stop()
		for o := new(orders); input.Decode(o) == nil; o = new(orders) {
			changes <- o.Conditions
		}
	}()
	for {
		var again <-chan time.Time
		if c.now.Load().BreakLinks {
			c.wiring.breakLinks()
			again = time.After(fault.BreakEvery)
		}
		select {
		case now := <-changes:
			c.adopt(now)
		case <-again:
		case <-ctx.Done():
			return
		}
	}
}

func (c *child) adopt(now conditions) {
	c.wiring.setCuts(now.Cuts)
	c.now.Store(&now)
}

func (c *child) beforeWrite() error {
	if c.now.Load().SlowDisk {
		time.Sleep(fault.DiskLag)
	}
	if c.now.Load().FullDisk {
		return syscall.ENOSPC
	}
	return nil
}

// dialer is nil, which leaves the daemon's own, unless the network may be cut.
func (c *child) dialer(o orders, cluster *config.Cluster) func(context.Context, string, string) (net.Conn, error) {
	if !o.Faulty {
		return nil
	}
	if c.wiring.toCoordinator == nil {
		c.wiring.toCoordinator = map[string]bool{}
		for _, m := range cluster.Coordinators {
			c.wiring.toCoordinator[m.API], c.wiring.toCoordinator[m.Raft], c.wiring.toCoordinator[m.Agents] = true, true, true
		}
	}
	return c.wiring.dial
}

func (c *child) plannerLag() time.Duration {
	if c.now.Load().LagPlanner {
		return fault.PlannerLag
	}
	return 0
}

func (c *child) startMember(o orders, where config.Overrides, log *slog.Logger) error {
	node, err := config.LoadCoordinator(where)
	if err != nil {
		return err
	}
	options := coordinator.Options{Logger: log, Dial: c.dialer(o, node.Cluster), PlannerLag: c.plannerLag, BeforeWrite: c.beforeWrite}
	measures := metrics.NewCoordinator(&options)
	member, err := coordinator.Start(node, options)
	if err != nil {
		return err
	}
	c.closers = append(c.closers, member)
	return c.keep(measures.Serve(member, node))
}

func (c *child) startAgent(o orders, where config.Overrides, log *slog.Logger) error {
	node, err := config.LoadAgent(where)
	if err != nil {
		return err
	}
	options := agent.Options{Logger: log, WarmLinks: o.WarmLinks, Dial: c.dialer(o, node.Cluster)}
	if o.Record != "" {
		gate, err := record.OpenGate(o.Record, node.Self.Number)
		if err != nil {
			return err
		}
		options.Trace, c.closers = gate, append(c.closers, gate)
	}
	inPlace := inplace.Open(node, log)
	c.closers = append(c.closers, inPlace)
	options.InPlace = inPlace
	a, err := agent.Start(node, options)
	if err != nil {
		return err
	}
	c.closers, c.hosts = append(c.closers, a), append(c.hosts, node.Self.Number)
	tunnels, err := tunnel.Start(a, inPlace, node, log)
	if err := c.keep(tunnels, err); err != nil {
		return err
	}
	return c.keep(metrics.ServeAgent(a, tunnels, node))
}

// keep closes what has started when the child stops.
func (c *child) keep(started io.Closer, err error) error {
	if err == nil {
		c.closers = append(c.closers, started)
	}
	return err
}
