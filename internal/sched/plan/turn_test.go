package plan

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An output is all that a planner has said.
type output struct {
	leases  [clusterSize][]wire.Lease
	endings []Ending
	saved   map[coflow.ID]*Progress
}

// churn has coflows come and go while agents restart. Some are reported before their admission, and some after their end.
func churn(config Config, take func(p *Planner, now coflow.Time, changes []Change, reports []*wire.Report)) output {
	const perStep, flows = 100, 3
	dice := rand.New(rand.NewPCG(1, 1))
	states := map[coflow.ID]coflow.State{}
	config.StateOf = func(id coflow.ID) coflow.State { return states[id] }
	config.Expects = func(coflow.ID) bool { return true }
	p := New(0, config)
	cluster := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
	var reports []*wire.Report
	for h := range coflow.Host(clusterSize) {
		cluster.Hosts[h] = wholePort
		reports = append(reports, &wire.Report{Host: h})
	}
	p.Configure(0, cluster)
	out := output{saved: map[coflow.ID]*Progress{}}
	var changes []Change
	for step := range 40 {
		now := time.Duration(step) * CheckpointPeriod
		for id := coflow.ID(step*perStep + 1); id <= coflow.ID((step+1)*perStep); id++ {
			changes = append(changes,
				Change{Kind: Admit, Coflow: id, Admission: &Admission{Ticket: coflow.Ticket{Coflow: id, Weight: 1}, Idle: time.Second / 2}},
				Change{Kind: Seal, Coflow: id, Seal: &coflow.Seal{Flows: coflow.FirstFlows(flows)}})
		}
		for _, r := range reports {
			r.Full = step == 0 || dice.IntN(50) == 0
			if r.Full {
				r.Incarnation++
				p.Hear(now, &wire.Report{Host: r.Host, Incarnation: r.Incarnation}) // Within a turn, a restart would come before the changes.
			}
			r.Seq, r.SentAt, r.Prompt, r.Coflows, r.Acks = r.Seq+1, now, true, nil, nil
			for range 10 {
				id, flow := coflow.ID(max(step-1, 0)*perStep+1+dice.IntN(3*perStep)), coflow.FlowID(dice.IntN(flows))
				port := wire.PortCoflow{Bytes: coflow.Bytes(dice.IntN(1e9)), Open: 1, Backlogged: dice.Uint32N(2)}
				r.Coflows = append(r.Coflows, wire.HostCoflow{Coflow: id, Ports: [2]wire.PortCoflow{port, port}})
				r.Acks = append(r.Acks, wire.Acked{Coflow: id, Flow: flow, Receiver: coflow.Host(flow), Bytes: flowSize})
			}
		}
		take(p, now, changes, reports)
		p.Plan(now, out.noteLease)
		for _, part := range p.Checkpoint() {
			out.saved[part.Coflow] = cmp.Or(out.saved[part.Coflow], new(Progress))
			out.saved[part.Coflow].Merge(part)
		}
		changes = nil
		for _, e := range slices.SortedFunc(slices.Values(p.Endings()), func(a, b Ending) int { return cmp.Compare(a.Coflow, b.Coflow) }) {
			states[e.Coflow] = e.State
			out.endings = append(out.endings, e)
			changes = append(changes, Change{Kind: End, Coflow: e.Coflow, State: e.State})
		}
	}
	return out
}

func (out *output) noteLease(l *wire.Lease) {
	var kept wire.Lease
	kept.Set(l)
	slices.SortFunc(kept.Sealed, func(a, b wire.Sealed) int { return cmp.Compare(a.Coflow, b.Coflow) })
	slices.SortFunc(kept.Ended, func(a, b wire.Ended) int { return cmp.Compare(a.Coflow, b.Coflow) })
	out.leases[l.Host] = append(out.leases[l.Host], kept)
}

func TestOneTurnOnManyThreadsIsLikeItsPartsOneByOne(t *testing.T) {
	want := churn(Config{Hosts: 20_000}, func(p *Planner, now coflow.Time, changes []Change, reports []*wire.Report) {
		for _, change := range changes {
			p.Take(now, Turn{Changes: []Change{change}})
		}
		p.Hear(now, reports...)
	})
	spreads := 0
	config := Config{Hosts: 20_000, Spread: func(_, shards int, do func(int)) {
		spreads++
		var all sync.WaitGroup
		for shard := range shards {
			all.Go(func() { do(shard) })
		}
		all.Wait()
	}}
	var backlog Backlog
	got := churn(config, func(p *Planner, now coflow.Time, changes []Change, reports []*wire.Report) {
		backlog.Shards = p.Shards()
		for some := range slices.Chunk(reports, 7) {
			backlog.Add(backlog.Spare().Set(some...))
		}
		bundles, _ := backlog.Next()
		p.Take(now, Turn{Changes: changes, Reports: bundles})
	})
	for _, state := range []coflow.State{coflow.Complete, coflow.Failed} {
		if spreads < 40 || !slices.ContainsFunc(want.endings, func(e Ending) bool { return e.State == state }) {
			t.Fatalf("only %d steps were spread, or no coflow is %v", spreads, state)
		}
	}
	for h := range want.leases {
		for i, lease := range want.leases[h] {
			if !bytes.Equal(got.leases[h][i].Append(nil), lease.Append(nil)) {
				t.Fatalf("a lease is\n%+v, want\n%+v", got.leases[h][i], lease)
			}
		}
	}
	if !slices.Equal(got.endings, want.endings) || !reflect.DeepEqual(got.saved, want.saved) {
		t.Error("the endings or the saved counts differ")
	}
}
