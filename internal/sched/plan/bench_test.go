package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// BenchmarkHeartbeat times one report and its lease, with the checkpoints that go with them. Each host has about 40
// coflows. The clusters are large enough not to fit a processor's own caches, since that is what the time depends on.
func BenchmarkHeartbeat(b *testing.B) {
	for _, hosts := range []int{2000, 10_000} {
		b.Run(fmt.Sprint(hosts, "hosts"), func(b *testing.B) {
			p := New(0, Config{})
			rng := rand.New(rand.NewPCG(1, 1))
			cluster := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
			for h := range coflow.Host(hosts) {
				cluster.Hosts[h] = 25_000 * coflow.Mbps
			}
			p.Configure(0, cluster)
			coflowsOn := make([][]coflow.ID, hosts)
			seq := make([]uint64, hosts)
			var r wire.Report
			report := func(now coflow.Time, h int, ids ...coflow.ID) {
				seq[h]++
				r.Host = coflow.Host(h)
				r.Seq = seq[h]
				r.Coflows, r.Marks = r.Coflows[:0], r.Marks[:0]
				for _, id := range ids {
					u := wire.HostCoflow{Coflow: id}
					u.Ports[(int(id)+h)%2] = wire.PortCoflow{Bytes: coflow.GB + coflow.Bytes(seq[h]), Largest: coflow.MB, Open: 4, Backlogged: 4}
					r.Coflows = append(r.Coflows, u)
					if received := u.Ports[coflow.Ingress].Bytes; received > 0 {
						r.Marks = append(r.Marks, wire.Watermark{Coflow: id, Bytes: received, Sink: wire.HostSink(r.Host), Sum: true})
					}
				}
				p.Hear(now, &r)
			}
			for id := range coflow.ID(hosts * 3 / 2) {
				p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id + 1, Tenant: coflow.Tenant(id % 40), Weight: 1}})
				for range 26 {
					h := rng.IntN(hosts)
					coflowsOn[h] = append(coflowsOn[h], id+1)
					report(0, h, id+1)
				}
			}
			var now, planned, saved coflow.Time
			for b.Loop() {
				now += 150 * time.Millisecond / time.Duration(hosts)
				h := rng.IntN(hosts)
				report(now, h, coflowsOn[h]...)
				if now-planned >= Period {
					p.Plan(now, func(*wire.Lease) {})
					planned = now
				}
				if now-saved >= CheckpointPeriod {
					p.Checkpoint()
					saved = now
				}
			}
		})
	}
}

// BenchmarkAMillionFlows has them finish in any order, as those of 1,000 hosts to 1,000 do, at 25,000 a second.
func BenchmarkAMillionFlows(b *testing.B) {
	const flows, perCheckpoint = 1_000_000, 1250
	order := rand.New(rand.NewPCG(1, 2)).Perm(flows)
	for b.Loop() {
		p := New(0, Config{})
		saved := Progress{}
		p.Configure(0, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort}})
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}})
		p.Seal(0, 1, coflow.Seal{Flows: coflow.FirstFlows(flows)})
		var r wire.Report
		for finished := range slices.Chunk(order, perCheckpoint) {
			r.Seq += 1
			r.Acks = r.Acks[:0]
			for _, flow := range finished {
				r.Acks = append(r.Acks, wire.Acked{Coflow: 1, Flow: coflow.FlowID(flow)})
			}
			p.Hear(0, &r)
			for _, part := range p.Checkpoint() {
				saved.Merge(part)
			}
		}
		if len(p.Endings()) != 1 {
			b.Fatal("it did not complete")
		}
	}
}

// BenchmarkAdversarialFlows is the worst order that we know: flows that no seal will name, scattered and falling, as many
// as fit between two checkpoints of their shard. Then come a few that the seal does name.
func BenchmarkAdversarialFlows(b *testing.B) {
	const strays, named = shards * rowsPerTurn, 1024
	for b.Loop() {
		p := plannerOfTwoHosts()
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}})
		r := wire.Report{Seq: 1}
		for i := range coflow.FlowID(strays) {
			r.Acks = append(r.Acks, wire.Acked{Coflow: 1, Flow: 1<<30 - 2*i})
		}
		p.Hear(0, &r)
		for range shards {
			p.Checkpoint()
		}
		p.Seal(0, 1, coflow.Seal{Flows: coflow.FirstFlows(named)})
		r = wire.Report{Seq: 2}
		for i := range coflow.FlowID(named) {
			r.Acks = append(r.Acks, wire.Acked{Coflow: 1, Flow: i})
		}
		p.Hear(0, &r)
		if len(p.Endings()) != 1 {
			b.Fatal("it did not complete")
		}
	}
}

// BenchmarkAcknowledgement times one in a burst among 20,000 hosts. Both ends tell of each flow, a few flows at a time.
func BenchmarkAcknowledgement(b *testing.B) {
	const coflows, senders, receivers = 10_000, 13, 13
	rng := rand.New(rand.NewPCG(1, 3))
	var acks []wire.Acked
	for id := range coflow.ID(coflows) {
		for flow := range coflow.FlowID(senders * receivers) {
			ack := wire.Acked{Coflow: id + 1, Flow: flow, Receiver: coflow.Host(flow % receivers), Bytes: coflow.MB}
			acks = append(acks, ack, ack)
		}
	}
	rng.Shuffle(len(acks), func(i, j int) { acks[i], acks[j] = acks[j], acks[i] })
	for b.Loop() {
		p := plannerOfTwoHosts()
		for id := range coflow.ID(coflows) {
			p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id + 1, Weight: 1}})
			p.Seal(0, id+1, coflow.Seal{Flows: coflow.FirstFlows(senders * receivers)})
		}
		var r wire.Report
		for r.Acks = range slices.Chunk(acks, 4096) {
			r.Seq++
			p.Hear(0, &r)
			if r.Seq%16 == 0 {
				p.Checkpoint()
			}
		}
		if len(p.Endings()) != coflows {
			b.Fatal("some did not complete")
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(acks)), "ns/ack")
}
