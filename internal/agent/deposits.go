package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// While no leader is in reach, another host's disk stands in for the log. That host is a custodian: it syncs what it is given,
// answers, and then takes it to a leader as if it were its own. Any host will do, so the agent asks two at first, of which at
// least one is not a flow's other end, and more in each round that brings no answer.
// See journal/decisions/saved-means-the-log-or-two-disks.md.

const (
	depositRound = 100 * time.Millisecond
	// askAgainAfter covers a link that has broken, and a custodian that had no room.
	askAgainAfter                   = 2 * time.Second
	firstCustodians, mostCustodians = 2, 16
	// maxDepositedCalls bounds those that the home has yet to take. Further ones get no answer.
	maxDepositedCalls = 256
)

// These say, in a Keep's Bytes, what its Text is.
const (
	depositOfAcks coflow.Bytes = iota
	depositOfCall
)

// A Deposit is a call that another host's home has left here.
type Deposit struct {
	Body []byte
	Kept func() // tells that home that the call is on this host's disk
}

// deposits are this agent's own, which wait for a custodian. The agent's lock guards them.
type deposits struct {
	last    coflow.Bytes // a number that starts at random, since an answer may be meant for an earlier agent
	waiting map[coflow.Bytes]chan struct{}

	custodians []coflow.Host // the likeliest first
	rankedAt   coflow.Time
}

// deposit reports whether a custodian has synced a body before ctx has ended.
func (a *Agent) deposit(ctx context.Context, kind coflow.Bytes, body []byte) bool {
	if len(body) > wire.MaxText {
		return false
	}
	a.mu.Lock()
	a.deposits.last++
	m, kept := wire.Message{Kind: wire.Keep, Offset: a.deposits.last, Bytes: kind, Text: string(body)}, make(chan struct{})
	a.deposits.waiting[m.Offset] = kept
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.deposits.waiting, m.Offset)
	}()
	askedAt := map[coflow.Host]coflow.Time{}
	for n := firstCustodians; ; n = min(2*n, mostCustodians) {
		a.askCustodians(m, n, askedAt)
		select {
		case <-kept:
			return true
		case <-time.After(depositRound):
		case <-ctx.Done():
			return false
		case <-a.ctx.Done():
			return false
		}
	}
}

// askCustodians sends m to up to n hosts that have not had it lately.
func (a *Agent) askCustodians(m wire.Message, n int, askedAt map[coflow.Host]coflow.Time) {
	a.lock()
	defer a.stepAndUnlock()
	d := &a.deposits
	if age := a.now - d.rankedAt; len(d.custodians) == 0 || age >= askAgainAfter || len(askedAt) > 0 && age >= depositRound {
		d.custodians, d.rankedAt = a.rankCustodians(), a.now
	}
	for _, peer := range d.custodians {
		if n == 0 || a.ctx.Err() != nil {
			return
		}
		if at, asked := askedAt[peer]; (!asked || a.now-at >= askAgainAfter) && !a.directory.IsRevoked(peer) {
			askedAt[peer] = a.now
			a.links.send(peer, &m)
			n--
		}
	}
}

// rankCustodians puts the hosts first that were heard last, since a partition leaves links up for a while. Some may come twice.
func (a *Agent) rankCustodians() (hosts []coflow.Host) {
	for _, l := range slices.SortedFunc(a.links.all(), func(x, y *link) int { return cmp.Compare(y.heardAt, x.heardAt) }) {
		if l.isUp() && l.peer != a.Host() {
			hosts = append(hosts, l.peer)
		}
	}
	return append(hosts, a.directory.Neighbours(a.Host(), mostCustodians)...)
}

// hearCustodian takes a Keep or a Kept.
func (a *Agent) hearCustodian(peer coflow.Host, m *wire.Message) {
	number := m.Offset
	answer := func() {
		if a.ctx.Err() == nil {
			a.links.send(peer, &wire.Message{Kind: wire.Kept, Offset: number})
		}
	}
	switch d := &a.deposits; {
	case m.Kind == wire.Kept && d.waiting[number] != nil:
		close(d.waiting[number])
		delete(d.waiting, number)
		if i := slices.Index(d.custodians, peer); i >= firstCustodians {
			d.custodians[0], d.custodians[i] = peer, d.custodians[0]
		}
	case m.Kind == wire.Kept:
	case m.Bytes == depositOfAcks:
		a.acks.takeCustody([]byte(m.Text), answer)
	case m.Bytes == depositOfCall && len(a.depositedCalls) < maxDepositedCalls:
		a.depositedCalls <- Deposit{[]byte(m.Text), func() {
			a.lock()
			defer a.stepAndUnlock()
			answer()
		}}
	}
}
