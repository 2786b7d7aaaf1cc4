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

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

const (
	probesAtOnce = 128
	// A certificate renews itself with half a year left, so one with less than this has stopped trying.
	expiryWarning = 90 * 24 * time.Hour
)

// A probe checks the certificate at one of the TCP ports on which nodes talk to each other.
type probe struct {
	role          trust.Role
	name, address string
	certificate   trust.CertificateInfo
	err           error
}

func (p *probe) run(ctx context.Context, roots []byte) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	p.certificate, p.err = trust.Probe(ctx, p.address, roots)
	if id := p.certificate.Identity; p.err == nil && (id.Role != p.role || id.Name != p.name) {
		p.err = fmt.Errorf("%v answers", id)
	}
}

// coordinatorProbes covers those in the file, and the members that it lacks. There may be no file, or no leader to list the members.
func (e *examination) coordinatorProbes() (probes []*probe) {
	add := func(name string, addresses ...string) {
		if slices.ContainsFunc(probes, func(p *probe) bool { return p.name == name }) {
			return
		}
		for _, address := range addresses {
			if address != "" { // Only a member that answers says where agents reach it.
				probes = append(probes, &probe{role: trust.Coordinator, name: name, address: address})
			}
		}
	}
	if e.Config != nil {
		for _, c := range e.Config.Coordinators {
			add(c.Name, c.Raft, c.Agents)
		}
	}
	for _, m := range e.status.GetMembers() {
		add(m.Name, m.Address, m.AgentsAddress)
	}
	return probes
}

// reachability dials every port of every node that should be up, and returns the probes that got through.
func (e *examination) reachability(ctx context.Context) []*probe {
	const check = "reachability"
	probes := e.coordinatorProbes()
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
		e.addFinding(check, Failed, "this machine cannot reach %s: check the address, the firewall and ca.pem", examples(problems))
	} else {
		e.addFinding(check, OK, "%d ports answer, each with the right certificate", len(probes)+len(e.Client.Coordinators))
	}
	return slices.DeleteFunc(probes, func(p *probe) bool { return p.err != nil })
}

// localAgent checks that the agent answers a new client. The check needs no token and no leader, unlike the test transfer.
func (e *examination) localAgent() {
	const check = "local agent"
	if _, err := os.Stat(e.Client.Agent); err != nil {
		return // The check of shaping reports a missing socket.
	}
	if err := stream.Ping(stream.Unix(e.Client.Agent), callTimeout); err != nil {
		e.addFinding(check, Failed, "jobs cannot use the agent at %s (%v): see its log, or restart it", e.Client.Agent, err)
		return
	}
	e.addFinding(check, OK, "it answers a new client at %s", e.Client.Agent)
}

func (e *examination) dialAPI(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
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
	for _, p := range slices.CompactFunc(slices.Clone(probes), func(a, b *probe) bool { return a.certificate.Identity == b.certificate.Identity }) {
		authorities.add(fmt.Sprintf("signed by %s, trusting %s", p.certificate.SignedBy, strings.Join(p.certificate.Trusts, " and ")), p.name)
	}
	first := slices.MinFunc(probes, func(a, b *probe) int { return a.certificate.Expires.Compare(b.certificate.Expires) })
	expires := first.certificate.Expires.Format(time.DateOnly)
	switch {
	case len(authorities) > 1:
		e.addFinding(check, Warning, "nodes differ, so do not take a rotation's next step: %v", authorities)
	case time.Until(first.certificate.Expires) < expiryWarning:
		e.addFinding(check, Warning, "that of %s runs out on %s: run 'shufflefair certs renew' there to see why it is not renewed", first.name, expires)
	default:
		e.addFinding(check, OK, "all are %v; none runs out before %s", authorities, expires)
	}
}
