package controlbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A load that one machine cannot make takes three steps: Prepare writes a cluster, whose coordinators the operator
// starts; Play runs on each machine of the load; and Merge adds up what those return.

// A Share says which of the load's machines this is, counting from 0.
type Share struct{ Index, Parts int }

// A Part is what one machine has measured.
type Part struct {
	Options Options
	Share   Share
	Workers []workerResult
	Window  *window // Only the first machine watches the leader.
}

// Prepare writes a cluster of synthetic agents into a directory. Each coordinator takes three ports from its address on.
func Prepare(dir string, agents int, coordinators []string) error {
	c := config.Default("lab")
	c.Admission.MaxActive = unlimited
	var err error
	c.Tenants, err = tenantsOf(Options{Seed: 1})
	if err != nil {
		return err
	}
	for m, address := range coordinators {
		machine, portText, err := net.SplitHostPort(address)
		port, portErr := strconv.Atoi(portText)
		if err != nil || portErr != nil {
			return fmt.Errorf("coordinator %q: give HOST:PORT", address)
		}
		at := func(offset int) string { return net.JoinHostPort(machine, strconv.Itoa(port+offset)) }
		c.Coordinators = append(c.Coordinators, config.Coordinator{Name: cluster.MemberName(m), API: at(0), Raft: at(1), Agents: at(2)})
	}
	// The hosts are added after Init, which would write a directory for each. Workers issue their own certificates.
	if _, err := config.Init(dir, c); err != nil {
		return err
	}
	for h := range agents {
		name := cluster.HostName(h)
		c.Hosts = append(c.Hosts, config.Host{Name: name, Number: coflow.Host(h), Address: name + ".invalid:7403", Capacity: config.Rate(capacity)})
	}
	return c.Write(config.Layout(dir).File())
}

// Play runs one machine's share of the load against the running coordinators of a prepared cluster. The window opens at
// the wall time start. With Options.Failover, the operator must kill the leader a second after the window has closed.
func Play(ctx context.Context, o Options, layout config.Layout, share Share, start time.Time, progress io.Writer) (*Part, error) {
	if err := cmp.Or(o.Validate(), o.CheckFiles(false)); err != nil {
		return nil, err
	}
	origin := clock.Now() + time.Until(start)
	ctx, cancel := context.WithDeadline(ctx, start.Add(o.length()+time.Minute))
	defer cancel()
	late := time.AfterFunc(time.Until(start), cancel)
	workers, err := startWorkers(ctx, o, layout, share, progress)
	defer workers.stop()
	if !late.Stop() {
		return nil, errors.New("the agents and their coflows were not ready in time: see that the coordinators run, or start later")
	}
	if err := cmp.Or(err, workers.begin(origin)); err != nil {
		return nil, err
	}
	fmt.Fprintf(progress, "ready with %v to spare; measuring for %v\n", time.Until(start).Round(time.Second), o.Duration)

	part := &Part{Options: o, Share: share}
	if share.Index == 0 {
		admin, err := newClient(layout, layout.AdminToken())
		if err != nil {
			return nil, err
		}
		defer admin.Close()
		part.Window, err = watch(ctx, admin, origin, o.Duration, func(*reading) error { return nil })
		if err != nil {
			return nil, err
		}
		part.Window.Kills = []time.Duration{o.Duration + settle}
	}
	part.Workers, err = workers.results()
	return part, err
}

func newClient(layout config.Layout, tokenFile string) (*client.Client, error) {
	file, err := config.Load(layout.File())
	if err != nil {
		return nil, err
	}
	ca, caErr := os.ReadFile(layout.CA())
	token, tokenErr := readToken(tokenFile)
	if err := errors.Join(caErr, tokenErr); err != nil {
		return nil, err
	}
	return client.New(client.Config{Coordinators: file.APIAddresses(), CA: ca, Token: token})
}

func readToken(file string) (string, error) {
	text, err := os.ReadFile(file)
	return strings.TrimSpace(string(text)), err
}

// Merge reports on a run from all of its parts.
func Merge(parts ...Part) (*Result, error) {
	var workers []workerResult
	var w *window
	seen := map[Share]bool{}
	for _, p := range parts {
		if p.Options != parts[0].Options || p.Share.Parts != len(parts) || seen[p.Share] {
			return nil, fmt.Errorf("part %d of %d is repeated, is of another run, or lacks the others: give each part once", p.Share.Index, p.Share.Parts)
		}
		seen[p.Share] = true
		workers = append(workers, p.Workers...)
		w = cmp.Or(w, p.Window)
	}
	if w == nil {
		return nil, errors.New("part 0 is missing")
	}
	return newResult(parts[0].Options, w, workers), nil
}
