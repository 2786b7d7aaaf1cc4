package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// stillFor is how long the test connection must go without moving, once its credit is used up.
const stillFor = 500 * time.Millisecond

// remembered is how long an escape fails the check, since its cause may be gone.
const remembered = 10 * time.Minute

var errNotHeld = errors.New("it ran on past its credit")

// inPlace sends as fast as it can to another agent's probe port, which gives only a little credit.
func (e *examination) inPlace(ctx context.Context) {
	const check = "in place"
	agent, err := e.tunnelAPI()
	if err != nil {
		if e.Config != nil && len(e.Config.InPlace.Interfaces) > 0 {
			e.addFinding(check, Skipped, "found no agent's API: run this on a host, or pass --agent")
		}
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	state, err := agent.InPlace(ctx)
	peers := slices.DeleteFunc(slices.Clone(e.status.GetHosts()), func(h *apiv1.Host) bool { return h.Name == e.Host || !h.Live || h.Draining })
	escapes := explainEscapes(state.Diagnosis, time.Now())
	defer e.judgeTraffic(state.Diagnosis.Traffic)
	if err == nil {
		defer e.judgeExternal(state.Diagnosis.External)
	}
	switch {
	case err != nil:
		e.addFinding(check, Failed, "the agent's API does not answer: %v", err)
	case state.Failed:
		e.addFinding(check, Failed, "%s; programs use tunnels meanwhile", state.Reason)
	case !state.Enabled:
		e.addFinding(check, Skipped, "%s", state.Reason)
	case len(escapes) > 0:
		e.addFinding(check, Failed, "%s", strings.Join(escapes, "; "))
	case e.Host == "" || len(peers) == 0 || len(e.status.AdminTokenIds) > 0:
		e.addFinding(check, Skipped, "a test connection needs a tenant's token, this host's name and another live host")
	case slices.ContainsFunc(e.status.Hosts, func(h *apiv1.Host) bool { return h.Name == e.Host && h.Draining }):
		e.addFinding(check, Skipped, "%s is draining, and would refuse a test connection", e.Host)
	default:
		peer := peers[rand.N(len(peers))]
		r := client.Registration{Hosts: []string{e.Host, peer.Name}, Entrances: []string{e.Host}}
		err := e.withCoflow(ctx, r, func(cf client.Coflow) error { return e.probe(ctx, cf, agent, peer, state.ProbePort) })
		if errors.Is(err, errNoRoom) {
			e.addFinding(check, Skipped, "%v", err)
			break
		} else if err != nil {
			e.addFinding(check, Failed, "a test connection to %s was not scheduled: %v", peer.Name, err)
			return
		}
		e.addFinding(check, OK, "a greedy connection to %s moved the %s that it was granted, and stopped", peer.Name, inplace.ProbeCredit.Rounded())
	}
	if d := state.Diagnosis; time.Since(d.OvertakenAt) < remembered {
		e.addFinding("order of programs", Warning, "%s, so the agent has moved in front again: have that tool attach last", d.Overtaken)
	}
	if n := state.Diagnosis.Relayed; n > 0 {
		e.addFinding("signals", Warning, "%d connections in place are slower than they need be, because their path removes TCP option 253: have the firewalls pass it", n)
	}
}

// judgeTraffic warns if unscheduled traffic is a large part of the host's, and enough to be in the way.
func (e *examination) judgeTraffic(t inplace.Traffic) {
	const check, largePart, noticeableLoad = "unscheduled traffic", 0.25, 0.05
	if t.Capacity == 0 {
		return
	}
	found := fmt.Sprintf("%.0f%% of this host's traffic in the last minute, or %.0f%% of its ports' capacity", 100*t.UnscheduledPart(), 100*t.Unscheduled/t.Capacity)
	if t.UnscheduledPart() > largePart && t.Unscheduled > noticeableLoad*t.Capacity {
		e.addFinding(check, Warning, "%s: it delays every coflow, so add its ports to in_place.unclaimed_ports, or its servers to external if they have no agent, and set in_place.pods if it is containers'", found)
		return
	}
	e.addFinding(check, OK, "%s", found)
}

// judgeExternal takes what the host's kernel holds. Its faults and escapes belong to the check of the same programs' other work.
func (e *examination) judgeExternal(held config.Destinations) {
	const check = "external servers"
	missing := slices.DeleteFunc(slices.Clone(e.status.GetExternal()), func(text string) bool { return slices.Contains(held.Strings(), text) })
	switch {
	case len(missing) > 0:
		e.addFinding(check, Warning, "the policy lists %s, and this host does not schedule that: it needs in_place.interfaces, and an agent of this release", config.FirstFew(missing))
	case len(held) == 0:
	case e.Config != nil && len(e.Config.InPlace.Interfaces) > 0 && e.Config.InPlace.DefaultTenant == "":
		e.addFinding(check, Warning, "users that map to no tenant have no share and no bill for %v: set in_place.default_tenant", held)
	default:
		e.addFinding(check, OK, "this host alone schedules its connections with %v", held)
	}
}

// explainEscapes says why connections would run unscheduled now, and why some have done so lately.
func explainEscapes(d inplace.Diagnosis, now time.Time) []string {
	const shownFaults = 3
	lines := slices.Clone(d.Faults[:min(len(d.Faults), shownFaults)])
	if more := len(d.Faults) - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("%d more faults are not shown", more))
	}
	for _, escape := range d.Escapes {
		if age := now.Sub(escape.Latest); age < remembered {
			lines = append(lines, fmt.Sprintf("a connection ran unscheduled %v ago (%d in all), because %s", age.Round(time.Second), escape.Connections, escape.Cause))
		}
	}
	return lines
}

func (e *examination) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if e.Dial != nil {
		return e.Dial(ctx, network, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

func (e *examination) probe(ctx context.Context, cf client.Coflow, agent tunnel.Caller, peer *apiv1.Host, port uint16) error {
	machine, _, _ := net.SplitHostPort(peer.Address)
	dialed, err := e.dial(ctx, "tcp", net.JoinHostPort(machine, strconv.Itoa(int(port))))
	if err != nil {
		return fmt.Errorf("%w: check that its agent schedules in place, and that in_place.probe_port is open", err)
	}
	conn := dialed.(*net.TCPConn)
	defer conn.Close()
	conn.SetLinger(0) // The bytes that are left would never get credit.
	local := conn.LocalAddr().(*net.TCPAddr)
	remote := conn.RemoteAddr().(*net.TCPAddr)
	err = agent.Claim(ctx, tunnel.Claim{Ticket: cf.Ticket, Local: local.AddrPort(), Remote: remote.AddrPort(), Host: peer.Name})
	if err != nil {
		return err
	}
	return judgeProbe(conn)
}

// judgeProbe expects one answer for each unit of the credit, and then none.
func judgeProbe(conn net.Conn) error {
	go conn.Write(make([]byte, 2*inplace.ProbeCredit)) // The write ends when the connection is closed.
	answers := make([]byte, inplace.ProbeCredit/inplace.ProbeUnit)
	conn.SetReadDeadline(time.Now().Add(2 * callTimeout))
	_, err := io.ReadFull(conn, answers)
	if err != nil {
		return fmt.Errorf("it did not move what it was granted: %w", err)
	}
	conn.SetReadDeadline(time.Now().Add(stillFor))
	_, err = conn.Read(answers)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil
	case err == nil:
		return fmt.Errorf("%w: check that in_place.interfaces lists the interfaces that carry it", errNotHeld)
	}
	return err
}
