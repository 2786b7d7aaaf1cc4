package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// leaseDelay is how long a host may take to hear of a new mode or capacity, which the leader shows at once.
	leaseDelay     = time.Second
	transferTime   = 2 * time.Second
	maxRatio       = 1.05 // The promise of port capacity allows this multiple of the capacity.
	saturatedRatio = 0.8  // Below this part of the capacity, something other than the gate was holding the flow back.
)

// shaping sends a flow from this host to itself, through both of its gates, as fast as the agent will take it.
// Loopback has no speed of its own, so if the flow arrives at the host's capacity, the gates are what held it there.
func (e *examination) shaping(ctx context.Context) {
	const check = "shaping"
	hosts := e.status.GetHosts()
	i := slices.IndexFunc(hosts, func(h *apiv1.Host) bool { return h.Name == e.Host })
	_, noSocket := os.Stat(e.Client.Agent)
	switch {
	case e.status == nil:
		e.addFinding(check, Skipped, "a test transfer needs a leader")
	case e.Host == "" && noSocket != nil:
		e.addFinding(check, Skipped, "found no agent: for a test transfer, run this on a host, or pass --agent and --host")
	case e.Host == "":
		e.addFinding(check, Skipped, "no agent's certificate was read, to say which host this is: pass its name with --host")
	case i < 0:
		e.addFinding(check, Skipped, "the cluster has no host %q: pass this one's name with --host", e.Host)
	case hosts[i].Mode == coflow.Observe.String():
		e.addFinding(check, Skipped, "%s only observes, so nothing would hold a test transfer to its capacity", e.Host)
	case hosts[i].Draining:
		e.addFinding(check, Skipped, "%s is draining, and would refuse a test transfer", e.Host)
	case len(e.status.AdminTokenIds) > 0:
		e.addFinding(check, Skipped, "a test transfer counts against a tenant: use one's token")
	case noSocket != nil:
		e.addFinding(check, Failed, "%v: start the agent, or pass its socket with --agent", noSocket)
	default:
		mbps, err := e.transfer(ctx)
		switch {
		case errors.Is(err, errNoRoom):
			e.addFinding(check, Skipped, "%v", err)
		case err != nil:
			e.addFinding(check, Failed, "the test transfer failed: %v", err)
		default:
			e.findings = append(e.findings, judgeRate(mbps, hosts[i].CapacityMbps, e.status.Tenants...))
		}
	}
}

// judgeRate expects no more of a flow than the caps of its tenant allow. A tenant's status lists only that tenant.
func judgeRate(mbps, capacity float64, tenants ...*apiv1.Tenant) Finding {
	f := Finding{"shaping", OK, fmt.Sprintf("a greedy flow got %.4g Mbps, %.0f%% of %v", mbps, 100*mbps/capacity, config.Mbps(capacity))}
	allowed := capacity
	for _, t := range tenants {
		for _, limit := range []*apiv1.PortRate{t.Cap, t.DepartmentCap} {
			if limit != nil {
				allowed = min(allowed, limit.Mbps+limit.Part*capacity)
			}
		}
	}
	if allowed < capacity {
		f.Detail += fmt.Sprintf(", under a cap of %v", config.Mbps(allowed))
	}
	if mbps > maxRatio*capacity {
		f.Verdict = Failed
		f.Detail = f.Detail + ": the limit is not enforced"
	} else if mbps < saturatedRatio*allowed {
		f.Verdict = Warning
		f.Detail = f.Detail + ": it never met the limit, so the host is busy, short of CPU, or given more capacity than it can carry"
	}
	return f
}

func (e *examination) transfer(ctx context.Context) (mbps float64, err error) {
	if !clock.Pause(ctx, leaseDelay) {
		return 0, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, transferTime+6*callTimeout)
	defer cancel()
	err = e.withCoflow(ctx, client.Registration{Hosts: []string{e.Host}}, func(cf client.Coflow) (err error) {
		mbps, err = e.timeFlow(ctx, cf)
		return err
	})
	return mbps, err
}

// timeFlow counts from before the flow opens until after its last byte, so no buffer can make it look too fast.
func (e *examination) timeFlow(ctx context.Context, cf client.Coflow) (mbps float64, err error) {
	if _, err := e.client.Seal(ctx, cf.ID, client.FirstFlows(1)); err != nil {
		return 0, err
	}
	start := time.Now()
	var sent, received int64
	flow, flowCtx := errgroup.WithContext(ctx)
	flow.Go(func() error {
		w, err := e.client.Send(flowCtx, cf.Ticket, client.Flow{}, e.Host)
		if err != nil {
			return err
		}
		for chunk := make([]byte, 64<<10); time.Since(start) < transferTime; sent += int64(len(chunk)) {
			if _, err := w.Write(chunk); err != nil {
				return err
			}
		}
		return w.Close()
	})
	flow.Go(func() error {
		r, err := e.client.Receive(flowCtx, cf.Ticket, client.Flow{})
		if err == nil {
			received, err = io.Copy(io.Discard, r)
		}
		return err
	})
	if err := flow.Wait(); err != nil {
		return 0, err
	}
	mbps = float64(received) * 8 / 1e6 / time.Since(start).Seconds()
	if sent != received {
		return 0, fmt.Errorf("%d bytes were sent, and %d arrived", sent, received)
	}
	_, err = e.client.Wait(ctx, cf.ID)
	return mbps, err
}
