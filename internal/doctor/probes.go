package doctor

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/stream"
	"github.com/shufflefair/shufflefair/internal/trust"
)

const (
	probesAtOnce = 128
	// A certificate renews itself with half a year left, so one with less than this has stopped trying.
	expiryWarning = 90 * 24 * time.Hour
)

// A probe is a look at one port between nodes.
type probe struct {
	role          trust.Role
	name, address string
	shown         trust.Showing
	err           error
}

func (p *probe) run(ctx context.Context, roots []byte) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p.shown, p.err = trust.Probe(ctx, p.address, roots)
	if id := p.shown.Identity; p.err == nil && (id.Role != p.role || id.Name != p.name) {
		p.err = fmt.Errorf("%v answers", id)
	}
}

// reachability dials every port of every node that should be up, and returns the probes that got through.
func (e *examination) reachability(ctx context.Context) []*probe {
	const check = "reachability"
	var probes []*probe
	if e.Config != nil {
		for _, c := range e.Config.Coordinators {
			probes = append(probes,
				&probe{role: trust.Coordinator, name: c.Name, address: c.Raft},
				&probe{role: trust.Coordinator, name: c.Name, address: c.Agents})
		}
	}
	for _, h := range e.status.GetHosts() {
		if h.Live {
			probes = append(probes, &probe{role: trust.Agent, name: h.Name, address: h.Address})
		}
	}
	var running errgroup.Group
	running.SetLimit(probesAtOnce)
	for _, p := range probes {
		running.Go(func() error { p.run(ctx, e.Client.CA); return nil })
	}
	var problems []string
	for _, address := range e.Client.Coordinators {
		if err := e.dialAPI(ctx, address); err != nil {
			problems = append(problems, fmt.Sprintf("the API at %s (%v)", address, err))
		}
	}
	_ = running.Wait()
	for _, p := range probes {
		if p.err != nil {
			problems = append(problems, fmt.Sprintf("%s at %s (%v)", p.name, p.address, p.err))
		}
	}
	if len(problems) > 0 {
		e.find(check, Failed, "this machine cannot reach %s: check the address, the firewall and ca.pem", examples(problems))
	} else {
		e.find(check, OK, "%d ports answer, each with the right certificate", len(probes)+len(e.Client.Coordinators))
	}
	return slices.DeleteFunc(probes, func(p *probe) bool { return p.err != nil })
}

// localAgent asks what a job's first flow would. It needs no token and no leader, unlike the test transfer.
func (e *examination) localAgent() {
	const check = "local agent"
	if _, err := os.Stat(e.Client.Agent); err != nil {
		return // the check of shaping says so
	}
	if err := stream.Ping(stream.Unix(e.Client.Agent), patience); err != nil {
		e.find(check, Failed, "jobs cannot use the agent at %s (%v): see its log, or restart it", e.Client.Agent, err)
		return
	}
	e.find(check, OK, "it answers a new client at %s", e.Client.Agent)
}

func (e *examination) dialAPI(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	security, err := trust.ClientTLS(e.Client.CA)
	if err != nil {
		return err
	}
	conn, err := (&tls.Dialer{Config: security}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (e *examination) certificates(probes []*probe) {
	const check = "certificates"
	if len(probes) == 0 {
		return
	}
	authorities := census{}
	for _, p := range slices.CompactFunc(slices.Clone(probes), func(a, b *probe) bool { return a.shown.Identity == b.shown.Identity }) {
		authorities.add(fmt.Sprintf("signed by %s, trusting %s", p.shown.SignedBy, strings.Join(p.shown.Trusts, " and ")), p.name)
	}
	first := slices.MinFunc(probes, func(a, b *probe) int { return a.shown.Expires.Compare(b.shown.Expires) })
	expires := first.shown.Expires.Format(time.DateOnly)
	switch {
	case len(authorities) > 1:
		e.find(check, Warning, "nodes differ, so do not take a rotation's next step: %v", authorities)
	case time.Until(first.shown.Expires) < expiryWarning:
		e.find(check, Warning, "that of %s runs out on %s: run 'shufflefair certs renew' there to see why it is not renewed", first.name, expires)
	default:
		e.find(check, OK, "all are %v; none runs out before %s", authorities, expires)
	}
}
