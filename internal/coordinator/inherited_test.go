package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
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

// awaitCount repeats a call until it shows a count.
func awaitCount(t *testing.T, ask func() (client.Coflow, error)) (shown client.Coflow) {
	t.Helper()
	eventually(t, "a count", func() bool {
		shown = must(ask())(t)
		return !isWithheld(t, shown)
	})
	return shown
}

func isWithheld(t *testing.T, cf client.Coflow) bool {
	t.Helper()
	withheld := cf.Service == client.Withheld
	if withheld != (cf.ServiceInDoubt != "") || withheld && !cf.ServiceIsLowerBound {
		t.Errorf("the count and its flags disagree: %+v", cf)
	}
	return withheld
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
				if shown := awaitCount(t, func() (client.Coflow, error) { return ask(ctx, job, cf) }); shown.Service != size {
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

// awaitSilence returns once the leader lacks only some hosts.
func awaitSilence(t *testing.T, c *cluster, hosts ...coflow.Host) {
	t.Helper()
	eventually(t, fmt.Sprint("a leader that lacks only the hosts ", hosts), func() bool {
		gaps, heard := c.Members[c.Leader(t)].InheritedGaps()
		return heard && slices.Equal(gaps.Hosts, hosts)
	})
}

// expectWithheld makes every call that shows a count. The last one cancels the coflow.
func expectWithheld(t *testing.T, job *client.Client, cf client.Coflow, silent string) {
	t.Helper()
	ctx := patient(t)
	all := must(job.List(ctx, client.Filter{}))(t)
	usage := must(job.Insight().GetUsage(ctx, new(apiv1.GetUsageRequest)))(t)
	if len(usage.Rows) != 1 || usage.Rows[0].Bytes != client.Withheld || !strings.Contains(usage.InDoubt, silent) {
		t.Errorf("usage is %v", usage)
	}
	explained := must(job.Insight().Explain(ctx, &apiv1.ExplainRequest{Id: uint64(cf.ID)}))(t)
	if explained.Coflow.ServiceBytes != client.Withheld || explained.DeliveredBytes != client.Withheld {
		t.Errorf("its explanation is %v", explained)
	}
	afterItsEnd := func() client.Coflow { shown, _ := job.Wait(ctx, cf.ID); return shown }
	for i, shown := range []client.Coflow{
		all[slices.IndexFunc(all, func(listed client.Coflow) bool { return listed.ID == cf.ID })],
		must(job.Get(ctx, cf.ID))(t),
		must(job.Register(ctx, client.Registration{Name: cf.Name}))(t),
		must(job.Seal(ctx, cf.ID, client.FirstFlows(1)))(t),
		must(job.Cancel(ctx, cf.ID, ""))(t),
		afterItsEnd(),
	} {
		if !isWithheld(t, shown) || !strings.Contains(shown.ServiceInDoubt, silent) || shown.ID != cf.ID {
			t.Errorf("call %d shows %+v", i, shown)
		}
	}
}

// U8, C132, OJ3 and OJ4. The planner stalls, so only the members can know that the log's counts are old.
func TestANewLeaderWithholdsCountsForAHostThatLeftWhileThePlannerStalled(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 3)
	startAgents(t, c)
	job := connect(t, c, "ads")
	cf := must(job.Register(patient(t), client.Registration{Name: "older"}))(t)
	first := c.Leader(t)
	old, late := c.Members[first], c.Agents[3]
	eventually(t, "the leader vouches", old.VouchesForCounts)

	resume := old.StallPlanner()
	eventually(t, "the leader knows that it lags", func() bool { return !old.VouchesForCounts() })
	must(0, old.Confirm(patient(t)))(t)
	late.Close()
	c.Cut(first)
	resume()
	must(0, c.Stop(first))(t)

	awaitSilence(t, c, late.Host())
	if newer := must(job.Register(patient(t), client.Registration{}))(t); isWithheld(t, newer) {
		t.Error("the count of a coflow of this term is withheld")
	}
	expectWithheld(t, job, cf, late.Name())
	c.Members[c.Leader(t)].TakeReport(&wire.Report{Host: late.Host(), Incarnation: 1, Seq: 1, Full: true, Marks: []wire.Watermark{{Coflow: cf.ID, Bytes: 1000}}})
	if shown := awaitCount(t, func() (client.Coflow, error) { return job.Get(patient(t), cf.ID) }); shown.Service != 1000 {
		t.Errorf("it shows %d bytes of 1000", shown.Service)
	}
}

// failOverFromACurrentLeader stops the leader at a moment when it vouches. A crowded machine may cost it that in between, so
// the result says whether it did to the end.
func failOverFromACurrentLeader(t *testing.T, c *cluster) (vouched bool) {
	first := c.Leader(t)
	old := c.Members[first]
	eventually(t, "the leader vouches", func() bool { return old.VouchesForCounts() || !old.Stats().Leading })
	_ = old.Confirm(patient(t))
	must(0, c.Stop(first))(t)
	vouched = c.Members[c.Leader(t)].TrustsItsPredecessor()
	must(0, c.Restart(first))(t)
	eventually(t, "its return", func() bool { return c.Members[first].Stats().Replica.Leader != "" })
	return vouched
}

// A leader that waited for first reports would withhold the count.
func TestNoCallWaitsForHostsAfterAPromptTakeOverFromACurrentLeader(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 3)
	job := connect(t, c, "ads")
	cf := must(job.Register(patient(t), client.Registration{}))(t)
	c.Members[c.Leader(t)].TakeReport(&wire.Report{Incarnation: 1, Seq: 1, Full: true, Marks: []wire.Watermark{{Coflow: cf.ID, Bytes: 1000}}})
	eventually(t, "a saved count", func() bool { return must(job.Get(patient(t), cf.ID))(t).Service == 1000 })
	eventually(t, "a prompt failover from a leader that vouched", func() bool { return failOverFromACurrentLeader(t, c) && c.Members[c.Leader(t)].TookOverAtOnce() })
	c.Members[c.Leader(t)].Inspect(func(*plan.Planner, coflow.Time) { // The planner hears no host meanwhile.
		if shown, err := job.Get(patient(t), cf.ID); shown.Service != 1000 {
			t.Errorf("it shows %d bytes of 1000: %v", shown.Service, err)
		}
	})
}

// C132. The site restarts, and one host stays down. No later leader shows the older coflow's count either, but they show the newer ones.
func TestOnlyTheCountsThatASilentHostMayHaveAreWithheldInLaterTerms(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 3)
	startAgents(t, c)
	job := connect(t, c, "ads")
	older := must(job.Register(patient(t), client.Registration{}))(t)
	silent := c.Agents[0]
	for i := range c.Members {
		must(0, c.Stop(i))(t)
	}
	silent.Close()
	for i := range c.Members {
		must(0, c.Restart(i))(t)
	}
	eventually(t, "a failover from a leader that vouched", func() (shown bool) {
		newer := must(job.Register(patient(t), client.Registration{}))(t)
		if !failOverFromACurrentLeader(t, c) {
			return false
		}
		awaitSilence(t, c, silent.Host())
		eventually(t, "a count", func() bool { // After a further election, from a leader that had yet to vouch, there must be none.
			shown = !isWithheld(t, must(job.Get(patient(t), newer.ID))(t))
			return shown || !c.Members[c.Leader(t)].TrustsItsPredecessor()
		})
		return shown
	})
	if shown := must(job.Get(patient(t), older.ID))(t); !isWithheld(t, shown) {
		t.Errorf("it shows a count of %d, which it cannot know", shown.Service)
	}
	c.Members[c.Leader(t)].TakeReport(&wire.Report{Host: silent.Host(), Incarnation: 1, Seq: 1, Full: true, Marks: []wire.Watermark{{Coflow: older.ID, Bytes: 1000}}})
	if shown := awaitCount(t, func() (client.Coflow, error) { return job.Get(patient(t), older.ID) }); shown.Service != 1000 {
		t.Errorf("it shows %d bytes of 1000", shown.Service)
	}
}

// C132. The planner stalls while no host is in contact, and one then returns.
func TestALeaderWhosePlannerStallsVouchesForNoHostsReturn(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	old := c.Members[c.Leader(t)]
	eventually(t, "the leader vouches", old.VouchesForCounts)
	defer old.StallPlanner()()
	old.TakeReport(&wire.Report{Incarnation: 1, Seq: 1, Full: true})
	time.Sleep(time.Second) // That is what a failover may lose.
	if old.VouchesForCounts() {
		t.Error("it vouches for a log that lacks the host's report")
	}
}
