// Package acklog keeps a host's acknowledgements, and decides which go into a report. It keeps each until its coflow has
// ended, since a new leader may not have heard of it.
package acklog

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
)

// SenderDelay is how long after a full report a sender repeats its acknowledgements. A new leader thus hears the
// receivers first, who also know of retries. At any other time a sender's acknowledgement goes with its next report.
const SenderDelay = 500 * time.Millisecond

// PerReport keeps a report far below what the leader will read, however many flows a coflow has had.
const PerReport = 1 << 15

// A Coflow has one coflow's acknowledgements of what the host has received, and of what it has sent. The zero value is empty.
type Coflow struct {
	received, sent log
	charged        int  // how many count against its tenant
	repeating      bool // The coflow is in its Keeper's repeating.
}

// IsLive reports whether the coflow has any acknowledgements, and has not been released.
func (c *Coflow) IsLive() bool { return c.charged > 0 }

// Saved returns both logs. Their bytes are never changed afterwards.
func (c *Coflow) Saved() [2][]byte { return [2][]byte{c.received.bytes, c.sent.bytes} }

// HasNew reports whether TakeNew has any to return.
func (c *Coflow) HasNew() bool {
	return c.received.taken < len(c.received.bytes) || c.sent.taken < len(c.sent.bytes)
}

// TakeNew is like Saved, for the entries that have been added since its last call.
func (c *Coflow) TakeNew() (news [2][]byte) {
	for i, l := range [...]*log{&c.received, &c.sent} {
		news[i] = l.bytes[l.taken:]
		l.taken = len(l.bytes)
	}
	return news
}

// A Keeper bounds and reports the acknowledgements of all of a host's coflows.
type Keeper struct {
	host       coflow.Host
	limit      int
	chargedTo  map[coflow.Tenant]int
	charged    int
	unreported []*log    // those that have entries for the next report
	repeating  []*Coflow // those whose senders' acknowledgements wait for repeatAt, after a full report
	repeatAt   coflow.Time
}

// New returns a Keeper of up to limit acknowledgements for one tenant, and twice as many for all.
func New(host coflow.Host, limit int) *Keeper {
	return &Keeper{host: host, limit: limit, chargedTo: map[coflow.Tenant]int{}}
}

// Len is how many acknowledgements count against tenants.
func (k *Keeper) Len() int { return k.charged }

// HasRoom lets a tenant keep no more than the host still has room for, so that some room is always left for the next tenant.
func (k *Keeper) HasRoom(tenant coflow.Tenant) bool { return k.chargedTo[tenant] < 2*k.limit-k.charged }

// Add keeps an acknowledgement, and has it reported.
func (k *Keeper) Add(c *Coflow, tenant coflow.Tenant, ack Entry) {
	c.received.tenant, c.sent.tenant = tenant, tenant
	k.charge(c, 1)
	if ack.Receiver == k.host {
		k.fallDue(&c.received, c.received.add(ack))
		return
	}
	upTo := c.sent.add(ack)
	if !c.repeating {
		k.fallDue(&c.sent, upTo)
	}
}

// Release gives a tenant back the room of a coflow that has ended. What is due is still reported. So are a sender's
// acknowledgements that were being delayed, since the leader settles the count with the next report.
func (k *Keeper) Release(c *Coflow) {
	k.charge(c, -c.charged)
	if c.repeating {
		c.repeating = false
		k.fallDue(&c.sent, len(c.sent.bytes))
	}
}

// Drop forgets a coflow's acknowledgements.
func (k *Keeper) Drop(c *Coflow) {
	k.Release(c)
	*c = Coflow{}
}

func (k *Keeper) charge(c *Coflow, n int) {
	c.charged += n
	k.chargedTo[c.received.tenant] += n
	k.charged += n
}

// fallDue makes a log's entries up to an offset due for the next report.
func (k *Keeper) fallDue(l *log, upTo int) {
	if l.reported == l.due && upTo > l.due {
		k.unreported = append(k.unreported, l)
	}
	l.due = upTo
}

// BeginFullReport comes before a Repeat of each coflow. If some are delayed already they keep their time, or a series of
// full reports would put them off for as long as it lasts.
func (k *Keeper) BeginFullReport(now coflow.Time) {
	if len(k.repeating) == 0 {
		k.repeatAt = now + SenderDelay
	}
	k.unreported, k.repeating = nil, nil
}

// Repeat has all of a coflow's acknowledgements reported again.
func (k *Keeper) Repeat(c *Coflow) {
	for _, l := range [...]*log{&c.received, &c.sent} {
		l.reported, l.due = 0, 0
	}
	k.fallDue(&c.received, len(c.received.bytes))
	c.repeating = len(c.sent.bytes) > 0 && c.IsLive()
	if c.repeating {
		k.repeating = append(k.repeating, c)
	} else {
		k.fallDue(&c.sent, len(c.sent.bytes))
	}
}

// Take gives each coflow an equal part of a report, so that one's backlog delays no other's completion.
func (k *Keeper) Take(now coflow.Time, rates *quota.Buckets) (acks []wire.Acked) {
	if now >= k.repeatAt {
		for _, c := range k.repeating {
			c.repeating = false
			k.fallDue(&c.sent, len(c.sent.bytes))
		}
		k.repeating = nil
	}
	k.unreported = slices.DeleteFunc(k.unreported, func(l *log) bool { return l.reported == l.due }) // Those were dropped.
	for _, l := range k.unreported {
		rates.ExpectAcks(l.tenant)
	}
	logs := len(k.unreported)
	k.unreported = slices.DeleteFunc(k.unreported, func(l *log) bool {
		left := rates.TakeAcks(l.tenant, (PerReport-len(acks))/logs, func() bool {
			ack := l.next()
			if ack.Stage != GivenUp {
				acks = append(acks, ack.Acked)
			}
			return l.reported < l.due
		})
		logs--
		return !left
	})
	return acks
}
