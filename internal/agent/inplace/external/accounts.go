package external

// The kernel opens an account for each owner that it meets, and the agent retires it when it has long been idle. Both change an
// account's purses, by atomic additions only.
//
// Invariant: a turn is charged when it is dealt, so no grant is spent twice. The kernel refunds what the connection has no use for.

import (
	"encoding/binary"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An Account is what the connections of one Unix user in one cgroup and network namespace have together.
type Account struct {
	Owner any // for the Kernel's user

	Number uint32 // Account 0 is that of all who have found no other, and the fields below are zero for it.
	User   uint32
	Cgroup uint64
	Local  netip.Addr // one of the namespace's addresses
	InPod  bool

	shared *bpfAccount
	queues [2]queue // by side
}

// A queue holds a side's waiters, in the order of their turns. A connection has one place in it, however often it asks.
type queue struct {
	waiters []*bpfWaiter
	places  map[bpfTuple]*bpfWaiter
	want    coflow.Bytes // of them all
	crowd   uint32       // the most that a deal has left, since the last ForgetCrowds
}

func (q *queue) add(w bpfWaiter) {
	place := q.places[w.Tuple]
	if place == nil {
		place = new(bpfWaiter)
		q.waiters, q.places[w.Tuple] = append(q.waiters, place), place
	}
	q.want += coflow.Bytes(w.Want) - coflow.Bytes(place.Want)
	*place = w
}

func (q *queue) takeFirst() bpfWaiter {
	first := *q.waiters[0]
	q.waiters, q.want = q.waiters[1:], q.want-coflow.Bytes(first.Want)
	delete(q.places, first.Tuple)
	return first
}

// A Turn is a part of what a waiter wants.
type Turn struct {
	waiter bpfWaiter
	purse  *bpfPurse
}

// beginLife voids the earlier agent's queues, credit and debts. Their connections ask again with their next ACKs.
func (k *Kernel) beginLife() {
	atomic.StoreUint64(&k.terms.Expires, 0)
	k.BeginRound()
	atomic.StoreUint32(&k.shared[0].State, uint32(bpfAccountStateOPEN))
	for number := range k.shared {
		clearPurses(&k.shared[number])
	}
}

// BeginRound has each connection that waits ask again with its next ACK. Its turn may have been lost, as when its interface goes.
func (k *Kernel) BeginRound() { atomic.AddUint32(&k.terms.Round, 1) }

func clearPurses(a *bpfAccount) {
	for side := range a.Purses {
		p := &a.Purses[side]
		atomic.StoreInt64(&p.Granted, atomic.LoadInt64(&p.Spent))
		atomic.StoreUint32(&p.HasQueue, 0)
	}
}

func stateOf(a *bpfAccount) bpfAccountState { return bpfAccountState(atomic.LoadUint32(&a.State)) }

// Find returns the account with a number, or nil if that is free.
func (k *Kernel) Find(number uint32) *Account {
	if a := k.accounts[number]; a != nil || int(number) >= len(k.shared) {
		return a
	}
	s := &k.shared[number]
	if stateOf(s) < bpfAccountStateOPEN {
		return nil
	}
	a := &Account{Number: number, shared: s}
	for side := range a.queues {
		a.queues[side].places = map[bpfTuple]*bpfWaiter{}
	}
	if number != 0 {
		pod, found := k.host.PodOf(s.Owner.Namespace)
		a.User, a.Cgroup, a.InPod = s.Owner.User, s.Owner.Cgroup, pod != nil || !found
		a.Local = netip.AddrFrom16(*(*[16]byte)(unsafe.Pointer(&s.Address))).Unmap()
	}
	k.accounts[number] = a
	return a
}

// Search finds the accounts that have been opened, and have never had a waiter.
func (k *Kernel) Search() {
	for number := range k.shared {
		if stateOf(&k.shared[number]) >= bpfAccountStateOPEN {
			k.Find(uint32(number))
		}
	}
}

// Accounts yields those that have been found. The caller may free the one that it is given.
func (k *Kernel) Accounts() iter.Seq[*Account] { return maps.Values(k.accounts) }

// Collect takes in the kernel's new waiters, and returns all accounts that have any. The result lasts until the next Deal.
func (k *Kernel) Collect() []*Account {
	for k.ring.AvailableBytes() > 0 && k.ring.ReadInto(&k.record) == nil {
		var w bpfWaiter
		if copy(bytesOf(&w), k.record.RawSample) < len(bytesOf(&w)) {
			continue
		}
		a := k.Find(w.Account)
		if a == nil { // It has just been freed.
			a = k.Find(0)
			w.Account = 0
		}
		if !a.HasQueue() {
			k.queued = append(k.queued, a)
		}
		a.queues[w.Side].add(w)
	}
	return k.queued
}

func bytesOf(w *bpfWaiter) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(w)), unsafe.Sizeof(*w)) }

// HasQueue reports whether any of the account's connections waits.
func (a *Account) HasQueue() bool {
	return len(a.queues[coflow.Egress].waiters)+len(a.queues[coflow.Ingress].waiters) > 0
}

// Queue returns what a side's waiters want in all, and the least that the first can use. Both are 0 if there are none.
func (a *Account) Queue(side coflow.Side) (want, least coflow.Bytes) {
	q := &a.queues[side]
	if len(q.waiters) == 0 {
		return 0, 0
	}
	return q.want, coflow.Bytes(q.waiters[0].Least)
}

// Credit is what a side has been granted and has not spent. It is negative for a debt.
func (a *Account) Credit(side coflow.Side) coflow.Bytes {
	p := &a.shared.Purses[side]
	return coflow.Bytes(atomic.LoadInt64(&p.Granted) - atomic.LoadInt64(&p.Spent))
}

// Grant adds to a side's credit, or with a negative n takes some back.
func (a *Account) Grant(side coflow.Side, n coflow.Bytes) {
	atomic.AddInt64(&a.shared.Purses[side].Granted, int64(n))
}

// Deal shares each account's credit out among its waiters, and appends their turns. If the host is unheld, all get theirs.
func (k *Kernel) Deal(turns []Turn, unheld bool) []Turn {
	k.queued = slices.DeleteFunc(k.queued, func(a *Account) bool {
		for side := range a.queues {
			turns = a.deal(turns, coflow.Side(side), unheld)
		}
		return !a.HasQueue()
	})
	return turns
}

func (a *Account) deal(turns []Turn, side coflow.Side, unheld bool) []Turn {
	q, purse := &a.queues[side], &a.shared.Purses[side]
	if len(q.waiters) == 0 {
		return turns
	}
	for credit := a.Credit(side); len(q.waiters) > 0; {
		turn := *q.waiters[0]
		if !unheld && credit < coflow.Bytes(min(turn.Want, turn.Least)) {
			break
		} else if !unheld {
			turn.Want = uint32(min(coflow.Bytes(turn.Want), credit))
		}
		credit -= coflow.Bytes(turn.Want)
		atomic.AddInt64(&purse.Spent, int64(turn.Want))
		rest := q.takeFirst()
		rest.Want -= turn.Want
		if rest.Want >= rest.Least {
			q.add(rest)
		} else {
			turn.IsLast = 1
		}
		turns = append(turns, Turn{turn, purse})
	}
	q.crowd = max(q.crowd, uint32(len(q.waiters)))
	if q.crowd > atomic.LoadUint32(&purse.Crowd) {
		atomic.StoreUint32(&purse.Crowd, q.crowd)
	}
	if len(q.waiters) == 0 { // A waiter that came before this has rung no bell, so the caller must then ask HasNews.
		atomic.StoreUint32(&purse.HasQueue, 0)
	}
	return turns
}

// ForgetCrowds has the kernel go by those since the last call.
func (a *Account) ForgetCrowds() {
	for side := range a.queues {
		q := &a.queues[side]
		atomic.StoreUint32(&a.shared.Purses[side].Crowd, q.crowd)
		q.crowd = uint32(len(q.waiters))
	}
}

// Serve tells the senders of their turns. It may run beside other calls. This host's TCP does its sending during the call.
func (k *Kernel) Serve(turns []Turn) {
	const linkHeader, etherTypeIPv4, etherTypeIPv6 = 14, 0x0800, 0x86dd
	k.open.RLock()
	defer k.open.RUnlock()
	if k.mappings == nil {
		return
	}
	packet := make([]byte, 128)
	for i := range turns {
		w := &turns[i].waiter
		binary.BigEndian.PutUint16(packet[linkHeader-2:], etherTypeIPv6)
		if netip.AddrFrom16(*(*[16]byte)(unsafe.Pointer(&w.Tuple.Local))).Is4In6() {
			binary.BigEndian.PutUint16(packet[linkHeader-2:], etherTypeIPv4)
		}
		copy(packet[linkHeader:], bytesOf(w))
		if pod, found := k.host.PodOf(w.Namespace); !found || pod.Run(k.serve, packet, int(w.Interface)) != nil {
			atomic.AddInt64(&turns[i].purse.Spent, -int64(w.Want)) // Its pod or its interface has gone.
		}
	}
}

// Delivered is how many bytes the account's connections have delivered in both directions, and Billed is what SetBilled was last
// given. Both go on from one owner of the account to the next.
func (a *Account) Delivered() coflow.Bytes {
	return coflow.Bytes(atomic.LoadUint64(&a.shared.Delivered))
}

// Billed outlives the agent.
func (a *Account) Billed() coflow.Bytes { return coflow.Bytes(atomic.LoadUint64(&a.shared.Billed)) }

// SetBilled notes how many of the delivered bytes need no more billing.
func (a *Account) SetBilled(n coflow.Bytes) { atomic.StoreUint64(&a.shared.Billed, uint64(n)) }

// SetTenant says whose caps bound the account's floor. Account 0 may be any tenant's, and so stays unknown.
func (a *Account) SetTenant(t coflow.Tenant) {
	if a.Number != 0 {
		atomic.StoreUint64(&a.shared.Tenant, uint64(clamp.TenantName(t)))
	}
}

// Retire has an idle account's connections open another when they next move. Packets that are under way may still add to it.
func (k *Kernel) Retire(a *Account) {
	var number uint32
	owners := k.loaded.Maps["external_owners"]
	if a.Number == 0 {
		return
	}
	if owners.Lookup(a.shared.Owner, &number) == nil && number == a.Number {
		_ = owners.Delete(a.shared.Owner) // It has just been found.
	}
	atomic.StoreUint32(&a.shared.State, uint32(bpfAccountStateRETIRED))
	atomic.AddUint32(&a.shared.Generation, 1)
}

// IsRetired reports whether any agent has retired the account.
func (a *Account) IsRetired() bool { return stateOf(a.shared) == bpfAccountStateRETIRED }

// Free follows Retire, once the account has no queue and all is billed.
func (k *Kernel) Free(a *Account) {
	delete(k.accounts, a.Number)
	clearPurses(a.shared)
	atomic.StoreUint32(&a.shared.State, uint32(bpfAccountStateFREE))
}
