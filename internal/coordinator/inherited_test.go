package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// restartAndTell restarts a lone member, and has a host tell its new term of some marks. No agent runs. On a crowded
// machine it may take several tries to do that while the term waits for hosts.
func restartAndTell(t *testing.T, c *cluster, marks []wire.Watermark) {
	for told := false; !told; {
		must(0, c.Stop(0))(t)
		must(0, c.Restart(0))(t)
		member := c.Members[c.Leader(t)]
		member.Inspect(func(p *plan.Planner, now coflow.Time) {
			told = member.AwaitsHosts(now)
			if told {
				p.Hear(now, &wire.Report{Incarnation: 1, Seq: 1, Full: true, Marks: marks})
			}
		})
	}
}

// C111 and C112. The last leader saved none of the counts, which are in every shard of the planner.
func TestANewLeadersFirstAnswersHaveWhatItsHostsHaveTold(t *testing.T) {
	t.Parallel()
	const coflows, size = 8, 1000
	for name, ask := range map[string]func(context.Context, *client.Client, client.Coflow) (client.Coflow, error){
		"get": func(ctx context.Context, job *client.Client, cf client.Coflow) (client.Coflow, error) {
			return job.Get(ctx, cf.ID)
		},
		"register": func(ctx context.Context, job *client.Client, cf client.Coflow) (client.Coflow, error) {
			return job.Register(ctx, client.Registration{Name: cf.Name})
		},
		"seal": func(ctx context.Context, job *client.Client, cf client.Coflow) (client.Coflow, error) {
			return job.Seal(ctx, cf.ID, client.FirstFlows(1))
		},
		"cancel": func(ctx context.Context, job *client.Client, cf client.Coflow) (client.Coflow, error) {
			return job.Cancel(ctx, cf.ID, "")
		},
		"list": func(ctx context.Context, job *client.Client, _ client.Coflow) (least client.Coflow, _ error) {
			all, err := job.List(ctx, client.Filter{})
			for i, cf := range all {
				if i == 0 || cf.Service < least.Service {
					least = cf
				}
			}
			return least, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := coordinatortest.New(t, 1)
			ctx := patient(t)
			job := connect(t, c, "ads")
			var all []client.Coflow
			var marks []wire.Watermark
			for i := range coflows {
				all = append(all, must(job.Register(ctx, client.Registration{Name: fmt.Sprint(i)}))(t))
				marks = append(marks, wire.Watermark{Coflow: all[i].ID, Bytes: size})
			}
			restartAndTell(t, c, marks)
			job = connect(t, c, "ads")
			for _, cf := range all {
				if shown := must(ask(ctx, job, cf))(t); shown.Service != size {
					t.Errorf("coflow %s has a count of %d, want %d", shown.Name, shown.Service, size)
				}
			}
		})
	}
}

// C132. The host that knows is silent for the term's first seconds.
func TestANewLeadersCountIsALowerBoundUntilALateHostRaisesIt(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	cf := must(connect(t, c, "ads").Register(ctx, client.Registration{}))(t)
	must(0, c.Stop(0))(t)
	must(0, c.Restart(0))(t)
	job := connect(t, c, "ads")
	for _, shown := range []client.Coflow{must(job.Get(ctx, cf.ID))(t), must(job.Cancel(ctx, cf.ID, ""))(t)} {
		if !shown.ServiceIsLowerBound {
			t.Errorf("the coflow is %v, and its count of %d passes for exact", shown.State, shown.Service)
		}
	}
	c.Members[c.Leader(t)].Inspect(func(p *plan.Planner, now coflow.Time) {
		p.Hear(now, &wire.Report{Incarnation: 1, Seq: 1, Full: true, Marks: []wire.Watermark{{Coflow: cf.ID, Bytes: 1000}}})
	})
	eventually(t, "the late host's count", func() bool { return must(job.Get(ctx, cf.ID))(t).Service == 1000 })
}

// U8. A stalled planner makes no lease, so only renewals can warn the hosts. One host has left long before, and is not waited for.
func TestANewLeaderWaitsForAHostThatLeftWhileThePlannerStalled(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 1)
	must(0, c.StartAgents())(t)
	cf := must(connect(t, c, "ads").Register(patient(t), client.Registration{}))(t)
	old, early, late := c.Members[c.Leader(t)], c.Agents[2], c.Agents[3]
	early.Close()
	eventually(t, "the log lists one absent host", func() bool { return slices.Equal(old.AbsentHosts(), []coflow.Host{early.Host()}) })

	resume := old.StallPlanner()
	eventually(t, "the leader knows that it lags", func() bool { lag, _ := old.JudgeCounts(); return lag })
	sent := old.LeasesSent()
	eventually(t, "more renewals", func() bool { return old.LeasesSent() > sent+2*coordinatortest.Hosts })
	late.Close()
	c.CutFromAgents(0)
	resume()
	must(0, c.Stop(0))(t)
	c.Heal()
	must(0, c.Restart(0))(t)

	eventually(t, "the new leader lacks the late host", func() bool {
		gaps, heard := c.Members[0].InheritedGaps()
		return heard && gaps.Lagged && slices.Equal(gaps.Hosts, []coflow.Host{late.Host()})
	})
	job := connect(t, c, "ads")
	must(job.Register(patient(t), client.Registration{}))(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if shown, err := job.Get(ctx, cf.ID); err == nil {
		t.Errorf("it shows a count of %d, which it cannot know", shown.Service)
	}
}

// C132. The site restarts, and one host stays down. No later leader shows the older coflow either, but they show the newer ones.
func TestOnlyTheCountsThatASilentHostMayHaveAreWaitedForInLaterTerms(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 1)
	must(0, c.StartAgents())(t)
	older := must(connect(t, c, "ads").Register(patient(t), client.Registration{}))(t)
	silent := c.Agents[0].Host()
	must(0, c.Stop(0))(t)
	for _, a := range c.Agents {
		a.Close()
	}
	restart := func(word wire.Report) {
		must(0, c.Restart(0))(t)
		member := c.Members[c.Leader(t)]
		word.Lease.Epoch, word.Incarnation, word.Seq, word.Full = member.Setup().Epoch, 1, 1, true
		member.Inspect(func(p *plan.Planner, now coflow.Time) {
			for _, a := range c.Agents[1:] {
				word.Host = a.Host()
				p.Hear(now, &word)
			}
		})
	}
	restart(wire.Report{})
	newer := must(connect(t, c, "ads").Register(patient(t), client.Registration{}))(t)
	eventually(t, "the leader vouches for its own counts", func() bool { _, current := c.Members[0].JudgeCounts(); return current })
	eventually(t, "the log names the silent host", func() bool { return slices.Equal(c.Members[0].Predecessor().Owed.By, []coflow.Host{silent}) })
	term := c.Members[0].Predecessor().Term
	must(0, c.Stop(0))(t)
	restart(wire.Report{CountsTerm: term})

	job := connect(t, c, "ads")
	must(job.Get(patient(t), newer.ID))(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if shown, err := job.Get(ctx, older.ID); err == nil {
		t.Errorf("it shows a count of %d, which it cannot know", shown.Service)
	}
	c.Members[0].Inspect(func(p *plan.Planner, now coflow.Time) {
		p.Hear(now, &wire.Report{Host: silent, Incarnation: 1, Seq: 1, Full: true, Marks: []wire.Watermark{{Coflow: older.ID, Bytes: 1000}}})
	})
	if shown := must(job.Get(patient(t), older.ID))(t); shown.Service != 1000 {
		t.Errorf("it shows %d bytes of 1000", shown.Service)
	}
}

// C132. The planner stalls, so the log goes on listing the host as absent.
func TestALeaderWarnsOfAReturnThatTheLogHasMissed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 1)
	old := c.Members[c.Leader(t)]
	eventually(t, "the log lists all hosts as absent", func() bool { return len(old.AbsentHosts()) == coordinatortest.Hosts })
	defer old.StallPlanner()()
	if old.HostReturned() {
		t.Error("no host has returned")
	}
	old.TakeReport(&wire.Report{Incarnation: 1, Seq: 1, Full: true})
	if !old.HostReturned() {
		t.Error("leases would not say that a host has returned")
	}
}
