package tunnel

import (
	"io"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
)

// A shuffle claims many connections at once. So a pool gathers the claims and releases that it has read together, applies them
// in one step of the agent, and answers them in one write. Those that must wait or be refused then go one by one.
// Only the goroutine that reads the orders has the batch, and it applies that before it reads on or applies another kind.

// A claimBatch has the same orders in two forms.
type claimBatch struct {
	given  []Order
	orders []inplace.Order
	events []Event // scratch
}

// A batchingReader has a pool apply its batch before it may wait for further orders.
type batchingReader struct {
	io.Reader
	pool *pool
}

func (r batchingReader) Read(p []byte) (int, error) {
	r.pool.applyBatch()
	return r.Reader.Read(p)
}

// gather adds a claim or a release to the batch.
func (p *pool) gather(o Order) error {
	order := inplace.Order{Request: inplace.Request{Tuple: o.claim().tuple(), User: p.owner.User}, Pod: p.owner.Pod}
	if o.Op == OpClaim {
		ticket, err := p.checkOrder(o)
		if err != nil || p.hungUp.Load() || len(o.Host) > maxHostName {
			p.applyBatch()
			return p.claimSoon(o)
		}
		order.Ticket, order.Checked, order.Host = o.Ticket, ticket, o.Host
	}
	p.batch.given, p.batch.orders = append(p.batch.given, o), append(p.batch.orders, order)
	return nil
}

func (o Order) claim() Claim {
	return Claim{Ticket: o.Ticket, Local: o.Local, Remote: o.Remote, Host: o.Host}
}

func (p *pool) applyBatch() {
	b := &p.batch
	if len(b.given) == 0 {
		return
	}
	p.inPlace.Apply(b.orders)
	for i, o := range b.given {
		if b.orders[i].Done && o.Op == OpClaim {
			b.events = append(b.events, Event{Kind: Claimed, ID: o.ID})
		} else if b.orders[i].Done {
			b.events = append(b.events, Event{Kind: Released, ID: o.ID})
		}
	}
	if !p.hungUp.Load() {
		_ = sendAtOnce(&p.events, b.events...) // A failure ends the pool anyway.
	}
	for i, o := range b.given {
		switch {
		case b.orders[i].Done:
		case o.Op == OpClaim:
			p.refuse(o, p.claimSoon(o))
		default:
			p.refuse(o, p.releaseClaim(o))
		}
	}
	b.given, b.orders, b.events = b.given[:0], b.orders[:0], b.events[:0]
}

// refuse answers an order that has failed.
func (p *pool) refuse(o Order, err error) {
	if err != nil {
		p.notify(Event{Kind: Broken, ID: o.ID, Error: *WithCode(err)})
	}
}

// claimSoon makes a claim that waits for the other host.
func (p *pool) claimSoon(o Order) error {
	if err := p.inPlace.Unavailable(); err != nil {
		return withClaimCode(err)
	}
	claim := o.claim()
	_, owed, err := p.admit(o)
	if err != nil && p.admitting.Err() == nil && p.inPlace.CheckPod(claim.tuple(), p.owner.Pod) == nil { // The owner will hear of the refusal, and take the connection for unclaimed.
		p.inPlace.Releaser(claim.tuple(), p.owner.User)()
	}
	if err != nil {
		return err
	}
	p.serving.Go(func() {
		defer owed.Release()
		p.claiming <- struct{}{}
		err := p.Claim(p.life, claim, p.owner)
		<-p.claiming
		p.refuse(o, err)
		if err == nil {
			p.notify(Event{Kind: Claimed, ID: o.ID})
		}
	})
	return nil
}

func (p *pool) releaseClaim(o Order) error {
	err := p.Release(p.life, o.claim(), p.owner)
	if err == nil {
		p.notify(Event{Kind: Released, ID: o.ID})
	}
	return err
}
