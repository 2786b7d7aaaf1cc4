package registry

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Release 0.1.0 wrote its snapshots as fields in a fixed order. This file reads them, so that its backups can be
// restored. Go evaluates the calls in a composite literal in the order in which they are written.

type version1 struct {
	decoder
	rest []byte
}

func decodeVersion1(data []byte) (*Snapshot, error) {
	r := &version1{rest: data[1:]}
	s := &Snapshot{setup: r.setup(), lastID: coflow.ID(r.number()), live: repeat(r, r.record), ended: repeat(r, r.record)}
	r.require(len(r.rest) == 0)
	return s, r.err
}

func (r *version1) take(n uint64) []byte {
	if !r.require(n <= uint64(len(r.rest))) {
		r.rest = nil
		return nil
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *version1) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if !r.require(size > 0) {
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *version1) fraction() float64       { return math.Float64frombits(bits.ReverseBytes64(r.number())) }
func (r *version1) flag() bool              { return r.number() != 0 }
func (r *version1) text() string            { return string(r.take(r.number())) }
func (r *version1) hash() TokenHash         { return r.token(r.take(uint64(len(TokenHash{})))) }
func (r *version1) duration() time.Duration { return time.Duration(r.number()) }
func (r *version1) bytes() coflow.Bytes     { return coflow.Bytes(r.number()) }
func (r *version1) hostID() coflow.Host     { return coflow.Host(r.number()) }
func (r *version1) tenantID() coflow.Tenant { return coflow.Tenant(r.number()) }

// repeat reads a list. Each element takes a byte or fails, so a forged length cannot claim much memory.
func repeat[E any](r *version1, element func() E) (list []E) {
	for n := r.number(); n > 0 && r.err == nil; n-- {
		list = append(list, element())
	}
	return list
}

func (r *version1) setup() *Setup {
	return &Setup{
		Revision: r.number(), Epoch: r.number(), Settings: r.settings(),
		Limits: Limits{
			Active: int(r.number()), TenantActive: int(r.number()), TenantQueued: int(r.number()), Retained: int(r.number()),
			QueueFor: r.duration(), IdleFor: r.duration(), RetainFor: r.duration(),
		},
		Admins:  repeat(r, r.hash),
		Invited: repeat(r, func() Invitation { return Invitation{Token: r.hash(), Host: r.text(), Expires: int64(r.number())} }),
		Added:   repeat(r, func() Member { return Member{Name: r.text(), Agents: r.text()} }),
		Tenants: repeat(r, func() Tenant {
			return Tenant{ID: r.tenantID(), Name: r.text(), Weight: r.fraction(), MaxActive: int(r.number()), MaxQueued: int(r.number()), Tokens: repeat(r, r.hash)}
		}),
		Hosts: repeat(r, func() Host {
			return Host{ID: r.hostID(), Name: r.text(), Address: r.text(), Capacity: coflow.Rate(r.fraction()), Draining: r.flag(), JoinKey: r.hash()}
		}),
		FormerTenants: repeat(r, r.tenantID), FormerHosts: repeat(r, r.hostID),
	}
}

func (r *version1) settings() coflow.Settings {
	policy := coflow.Policy(r.number())
	r.number() // the variant of the policy, which was for experiments
	return coflow.Settings{Policy: policy, Slice: r.fraction(), Scale: r.fraction(), Lease: r.duration()}
}

func (r *version1) record() *record {
	c := &record{
		Coflow: Coflow{
			ID: coflow.ID(r.number()), Tenant: r.tenantID(), Name: r.text(), State: coflow.State(r.number()), Reason: r.text(),
			Width: uint32(r.number()), Inherited: r.bytes(), Service: r.bytes(), Sealed: r.flag(), Flows: r.number(),
			RegisteredAt: r.duration(), AdmittedAt: r.duration(), EndedAt: r.duration(), Busiest: r.bytes(),
		},
		digest: r.number(),
	}
	if r.flag() {
		c.live = &liveState{
			hosts: repeat(r, r.hostID), idle: r.duration(), seal: coflow.Seal{Flows: repeat(r, r.flowRange), Tunnels: r.flag()},
			progress: plan.Progress{Coflow: coflow.ID(r.number()), Counts: upgradeCounts(repeat(r, r.count)), Acked: repeat(r, r.flowRange)},
		}
	}
	return c
}

func (r *version1) flowRange() coflow.FlowRange {
	return coflow.FlowRange{First: coflow.FlowID(r.number()), End: coflow.FlowID(r.number())}
}

func (r *version1) count() plan.Count {
	return plan.Count{Host: r.hostID(), Incarnation: r.number(), Bytes: r.bytes()}
}

// upgradeCounts converts two kinds of sorted counts that were not an incarnation's own. One with the highest incarnation
// was a lower bound of its host's total, so only its excess over the host's other counts is kept. One with a host above
// coflow.MaxHost was no service at all.
func upgradeCounts(old []plan.Count) (counts []plan.Count) {
	sums := map[coflow.Host]coflow.Bytes{}
	for _, c := range old {
		if c.Incarnation == math.MaxUint64 {
			c.Bytes = max(c.Bytes-sums[c.Host], 0)
			c.Incarnation-- // It must not be converted again.
		}
		if c.Host <= coflow.MaxHost {
			sums[c.Host] += c.Bytes
			counts = append(counts, c)
		}
	}
	return counts
}
