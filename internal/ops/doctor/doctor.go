// Package doctor examines a cluster from one machine, as a client would find it, and says how to mend what is wrong. It
// reads the local files, asks the leader for its status, probes every node's ports, and sends test traffic.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// callTimeout is how long one call or probe may take.
const callTimeout = 5 * time.Second

// A Verdict is how a check came out.
type Verdict string

// The verdicts. Only Failed means that something does not work.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warning"
	Failed  Verdict = "failed"
	Skipped Verdict = "skipped"
)

// A Finding is the outcome of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

// A Target is the cluster to examine.
type Target struct {
	Config *config.Cluster // optional
	Client client.Config
	Host   string // the host whose agent is at Client.Agent; by default, the one in this machine's certificate
	// Dial makes the connections of the check in place. It may be nil.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type examination struct {
	Target
	findings []Finding
	client   *client.Client
	status   *apiv1.GetStatusResponse // nil if no coordinator gave one
}

// Examine runs every check that it can.
func Examine(ctx context.Context, p Target) ([]Finding, error) {
	c, err := client.New(p.Client)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	e := examination{Target: p, client: c}
	e.configuration()
	e.credentials()
	e.coordinators(ctx)
	e.settings()
	e.drift()
	e.agents()
	e.versions()
	e.certificates(e.reachability(ctx))
	e.localAgent()
	e.priority()
	e.shaping(ctx)
	e.inPlace(ctx)
	e.tunnelPorts(ctx)
	return e.findings, ctx.Err()
}

func (e *examination) addFinding(check string, v Verdict, format string, args ...any) {
	e.findings = append(e.findings, Finding{check, v, fmt.Sprintf(format, args...)})
}

// examples keeps a finding about thousands of hosts to one line.
func examples(all []string) string {
	const shown = 3
	if len(all) <= shown {
		return strings.Join(all, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(all[:shown], ", "), len(all)-shown)
}

func (e *examination) configuration() {
	const check = "configuration"
	if e.Config == nil {
		e.addFinding(check, Skipped, "no file was given: pass --config")
		return
	}
	switch n := len(e.Config.Coordinators); {
	case n < 3:
		e.addFinding(check, Warning, "valid, but with fewer than 3 coordinators the loss of one stops all registration")
	case n%2 == 0:
		e.addFinding(check, Warning, "valid, but %d coordinators survive no more failures than %d: use an odd number", n, n-1)
	default:
		e.addFinding(check, OK, "cluster %s, with %d coordinators", e.Config.Name, n)
	}
}

func (e *examination) credentials() {
	const check = "credentials"
	if e.Config == nil {
		return
	}
	dir := e.Config.Paths.Credentials
	node, err := trust.LoadNode(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		e.addFinding(check, Skipped, "%s holds no node's: to check one, pass the file in its own directory with --config", dir)
		return
	case errors.Is(err, fs.ErrPermission):
		e.addFinding(check, Skipped, "this user cannot read those in %s: to check them, run this as their owner", dir)
		return
	case err != nil:
		e.addFinding(check, Failed, "%v", err)
		return
	}
	id := node.Identity()
	if e.Host == "" && id.Role == trust.Agent {
		e.Host = id.Name
	}
	for _, name := range []string{trust.NodeFile, trust.AuthorityFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil && info.Mode()&0o004 != 0 {
			e.addFinding(check, Failed, "every user can read %s: chmod 600 it, and replace the key with 'shufflefair certs'", filepath.Join(dir, name))
			return
		}
	}
	e.addFinding(check, OK, "this is %v, until %s", id, node.Expires().Format(time.DateOnly))
}

func (e *examination) coordinators(ctx context.Context) {
	const check = "coordinators"
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := e.client.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true})
	if err != nil {
		e.addFinding(check, Failed, "%v", err)
		return
	}
	if status.Leader == "" {
		e.addFinding(check, Failed, "%s knows of no leader, so agents are at the floor and nothing can register: see docs/runbook.md", status.Member)
		return
	}
	e.status = status
	var ailing []string
	for _, m := range status.Members {
		if m.Problem != "" || m.Role != "leader" && m.Role != "follower" {
			ailing = append(ailing, strings.TrimSpace(fmt.Sprintf("%s is %s %s", m.Name, m.Role, m.Problem)))
		}
	}
	if len(ailing) > 0 {
		e.addFinding(check, Failed, "%s leads, but %s", status.Leader, strings.Join(ailing, "; "))
		return
	}
	if e.Config != nil {
		for _, c := range e.Config.Coordinators {
			if !slices.ContainsFunc(status.Members, func(m *apiv1.Member) bool { return m.Name == c.Name }) {
				e.addFinding(check, Failed, "this machine's configuration lists %s, which is not a member: run 'shufflefair member add', or take it out of [[coordinators]]", c.Name)
				return
			}
		}
	}
	for _, m := range status.Members {
		if e.Config != nil && !slices.ContainsFunc(e.Config.Coordinators, func(c config.Coordinator) bool { return c.Name == m.Name }) {
			e.addFinding(check, Warning, "%s is a member, and this machine's configuration lacks it: add it under [[coordinators]]", m.Name)
			return
		}
	}
	e.addFinding(check, OK, "%s leads %d members, in term %d", status.Leader, len(status.Members), status.Term)
}

func (e *examination) settings() {
	const check = "settings"
	switch s := e.status.GetSettings(); {
	case s == nil:
	case s.GetPolicy() != "default":
		e.addFinding(check, Warning, "policy %s is a baseline, which promises neither progress nor a share: run 'shufflefair settings --policy default'", s.GetPolicy())
	case e.status.HostsObserving > 0:
		e.addFinding(check, Warning, "%d of %d hosts only observe, and promise neither capacity, progress nor a share: 'shufflefair settings --mode enforce' ends that",
			e.status.HostsObserving, e.status.HostsKnown)
	default:
		e.addFinding(check, OK, "the default policy, with a slice of %.3g%%", 100*s.GetSlice())
	}
}

func (e *examination) agents() {
	const check = "agents"
	if e.status == nil {
		return
	}
	var absent, floored, unscheduled []string
	for _, h := range e.status.Hosts {
		if h.InPlaceFault {
			unscheduled = append(unscheduled, h.Name)
		}
		if !h.Live && !h.Draining && !h.Expired {
			absent = append(absent, h.Name)
		} else if h.Live && h.AtFloor {
			floored = append(floored, h.Name)
		}
	}
	switch {
	case len(absent) > 0:
		e.addFinding(check, Failed, "the leader does not hear from %s: start the agent there, or drain or remove the host", examples(absent))
	case len(unscheduled) > 0:
		e.addFinding(check, Warning, "connections in place may run unscheduled on %s: run 'shufflefair doctor' there", examples(unscheduled))
	case len(floored) > 0:
		e.addFinding(check, Warning, "no lease has reached %s in time: unless the agent has just started, look for a slow path to the leader", examples(floored))
	case e.status.HostsExpired > 0:
		e.addFinding(check, OK, "%d of %d report to the leader, and hold a lease; %d more have expired", e.status.HostsLive, e.status.HostsKnown, e.status.HostsExpired)
	default:
		e.addFinding(check, OK, "%d of %d report to the leader, and hold a lease", e.status.HostsLive, e.status.HostsKnown)
	}
}

// A census groups nodes by something in which they should all agree.
type census map[string][]string

func (c census) add(answer, node string) {
	if answer != "" {
		c[answer] = append(c[answer], node)
	}
}

func (c census) String() string {
	var groups []string
	for answer, nodes := range c {
		if len(c) == 1 {
			return answer
		}
		groups = append(groups, fmt.Sprintf("%s (%s)", answer, examples(nodes)))
	}
	slices.Sort(groups)
	return strings.Join(groups, "; ")
}
