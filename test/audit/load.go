//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

var weights = map[string]float64{"giant": 1, "steady": 4, "small": 2, "greedy": 1, "slow": 1, "flood": 1}

const floodActive, floodQueued = 6, 12

type load struct {
	*cluster
	ctx   context.Context // ends when the jobs have had all the time that they could need
	until int64           // no job starts after this
	jobs  sync.WaitGroup
	names atomic.Int64

	recentMu sync.Mutex
	recent   [][2]string // tenant and name
}

// do records a call that the Go client makes.
func (c *cluster) do(op, tenant, name string, f func(*client.Client) (client.Coflow, error)) (client.Coflow, error) {
	return c.doCall(call{Op: op, Tenant: tenant, Name: name}, f)
}

func (c *cluster) doCall(k call, f func(*client.Client) (client.Coflow, error)) (client.Coflow, error) {
	k.From, k.Answer = now(), "ok"
	if k.Op == "durable" { // it shows the coflow as it was when it became durable, which may be long ago
		k.From = c.Start
	}
	cf, err := f(c.clients[k.Tenant])
	k.To = now()
	if ended, is := errors.AsType[*client.EndedError](err); is {
		cf = ended.Coflow
	} else if refusal, is := errors.AsType[*client.Refusal](err); is && k.Op == "try" {
		k.Answer = "refused"
		if refusal.RetryAfter > 0 {
			k.Detail = refusal.Reason
		}
	} else if errors.Is(err, client.ErrNotFound) {
		k.Answer = "absent"
	} else if errors.Is(err, client.ErrConflict) {
		k.Answer, k.Detail = "conflict", err.Error()
	} else if err != nil {
		k.Answer, k.Detail = "unknown", err.Error()
	}
	if k.Answer == "ok" && cf.Provisional {
		k.Answer, k.ID = "provisional", uint64(cf.ID)
	} else if k.Answer == "ok" {
		k.ID, k.State, k.Sealed, k.Flows, k.Service, k.Detail = uint64(cf.ID), cf.State, cf.Sealed, cf.Flows, cf.Service, cf.Reason
		k.LowerBound, k.Doubt = cf.ServiceIsLowerBound, cf.ServiceInDoubt
	}
	c.add(k)
	return cf, err
}

func (c *cluster) add(k call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Calls = append(c.Calls, k)
}

var states = map[string]client.State{"STATE_QUEUED": client.Queued, "STATE_ACTIVE": client.Active,
	"STATE_COMPLETE": client.Complete, "STATE_CANCELLED": client.Cancelled, "STATE_FAILED": client.Failed, "STATE_UNVERIFIED": client.Unverified}

// ask records a call to one chosen member, which may be a deposed leader or one that has lost its disk.
func (c *cluster) ask(n *node, method, tenant, name string) {
	var a struct {
		Code   string
		Coflow struct {
			ID           uint64 `json:",string"`
			Flows        uint64 `json:",string"`
			ServiceBytes int64  `json:",string"`
			State        string
			Reason       string
			Sealed       bool

			ServiceIsLowerBound bool
			ServiceInDoubt      string
		}
	}
	k := call{Op: strings.ToLower(method) + "@" + n.name, Tenant: tenant, Name: name, From: now(), Answer: "unknown"}
	status := c.post(n, tenant, "CoflowService/"+method, fmt.Sprintf(`{"name": %q}`, name), 3*time.Second, &a)
	k.To = now()
	if cf := a.Coflow; status == 200 {
		k.Answer, k.ID, k.State, k.Sealed, k.Flows, k.Service, k.Detail = "ok", cf.ID, states[cf.State], cf.Sealed, cf.Flows, cf.ServiceBytes, cf.Reason
		k.LowerBound, k.Doubt = cf.ServiceIsLowerBound, cf.ServiceInDoubt
	} else if a.Code == "not_found" {
		k.Answer = "absent"
	}
	c.add(k)
}

func (l *load) name(tenant, kind string) string {
	name := fmt.Sprint(kind, "-", l.names.Add(1))
	l.recentMu.Lock()
	defer l.recentMu.Unlock()
	l.recent = append(l.recent, [2]string{tenant, name})
	return name
}

// job runs one coflow as a framework would. Its fate is "", "watched", "cancelled", or "vouched" if it seals as
// Spark does, and accepts broken connections. It gives the receivers' word only once every flow has arrived.
func (l *load) job(tenant, kind, fate string, flows ...flow) {
	name, ctx := l.name(tenant, kind), l.ctx
	var twin sync.WaitGroup
	provisional := rand.IntN(3) == 0
	// A provisional name must not be shared, and the twin registers for streams.
	if !provisional && !flows[0].connection() && rand.IntN(7) == 0 {
		twin.Go(func() { l.ask(l.coords[rand.IntN(len(l.coords))], "Register", tenant, name) })
	}
	home := rand.IntN(len(l.agents))
	var entrances []string
	if flows[0].connection() {
		home = flows[0].entrance()
		entrances = []string{hostName(home)}
	}
	cf, err := l.do("try", tenant, name, func(c *client.Client) (client.Coflow, error) {
		if provisional {
			c = l.drivers[tenant][home]
		}
		return c.TryRegister(ctx, client.Registration{Name: name, Entrances: entrances, Provisional: provisional})
	})
	if err != nil || cf.Ticket == "" {
		if cf, err = l.do("register", tenant, name, func(c *client.Client) (client.Coflow, error) {
			return c.Register(ctx, client.Registration{Name: name, Entrances: entrances})
		}); err != nil {
			return
		}
	}
	twin.Wait()
	ended := make(chan struct{})
	go func() {
		end, err := l.do("wait", tenant, name, func(c *client.Client) (client.Coflow, error) { return c.Wait(ctx, cf.ID) })
		if err == nil && end.State != client.Complete && (end.State != client.Unverified || fate != "vouched") {
			l.note("complete_after_ack", "%s is %v, and Wait reported a success", name, end.State)
		}
		close(ended)
	}()
	var all sync.WaitGroup
	defer all.Wait()
	if cf.Provisional && rand.IntN(2) == 0 {
		all.Go(func() {
			l.do("durable", tenant, name, func(*client.Client) (client.Coflow, error) { return cf.Durable(ctx) })
		})
	}
	if fate == "watched" {
		all.Go(func() {
			for ; !closed(ended); sleep(50 * ms) {
				l.do("get", tenant, name, func(c *client.Client) (client.Coflow, error) { return c.Get(ctx, cf.ID) })
			}
		})
	}
	if fate == "cancelled" {
		all.Go(func() {
			sleep(rand.Int64N(300 * ms))
			l.do("cancel", tenant, name, func(c *client.Client) (client.Coflow, error) { return c.Cancel(ctx, cf.ID, "audit") })
		})
	}
	var moving sync.WaitGroup
	var underWay sync.WaitGroup
	var arrived atomic.Int64
	redone := make([]atomic.Uint32, len(flows))
	for id, f := range flows {
		underWay.Add(1)
		begun := sync.OnceFunc(underWay.Done)
		moving.Go(func() {
			if l.flow(cf, uint64(id), f, ended, begun, &redone[id]) {
				arrived.Add(1)
			}
			begun()
		})
	}
	hasWord := func() bool { return arrived.Load() == int64(len(flows)) }
	if flows[0].Early {
		underWay.Wait()
		sleep(rand.Int64N(1 + flows[0].Dawdle))
	} else if flows[0].connection() || rand.IntN(2) == 0 {
		moving.Wait()
	}
	seal := client.FirstFlows(len(flows))
	if flows[0].connection() { // One in four of the jobs that could give the word keeps it back.
		seal = client.Seal{Tunnels: true, AcceptBroken: fate == "vouched", Received: hasWord() && (fate == "vouched" || rand.IntN(4) > 0)}
	} else {
		seal.Received = hasWord() && rand.IntN(4) == 0
	}
	if !flows[0].connection() && flows[0].Again && (flows[0].Early || rand.IntN(3) > 0) {
		seal.Attempts = map[client.FlowID]uint32{0: max(1, redone[0].Load())} // It may be yet to open.
	}
	l.mu.Lock()
	l.Seals[name] = seal
	l.mu.Unlock()
	sealing := call{Op: "seal", Tenant: tenant, Name: name, Word: seal.Received}
	if cf.Provisional && rand.IntN(2) == 0 {
		k := sealing
		k.From, k.Answer, k.Flows = now(), "delivered", seal.Flows.Len()
		if err := l.drivers[tenant][home].SealAndWaitDelivered(ctx, cf.ID, seal); err != nil {
			k.Answer, k.Detail = "unknown", err.Error()
		}
		k.To = now()
		l.add(k)
	}
	send := func(c *client.Client) (client.Coflow, error) { return c.Seal(ctx, cf.ID, seal) }
	l.doCall(sealing, send)
	moving.Wait()
	if seal.Tunnels && !seal.Received && hasWord() && rand.IntN(2) == 0 { // A repeat adds the word, and races with the ending.
		seal.Received, sealing.Word = true, true
		l.doCall(sealing, send)
	}
	<-ended
}

// refusedClaim tries a connection in place, which agents that encrypt must refuse before it has carried a byte.
func (l *load) refusedClaim(f flow) {
	name := l.name("slow", "refused")
	cf, err := l.do("register", "slow", name, func(c *client.Client) (client.Coflow, error) {
		return c.Register(l.ctx, client.Registration{Name: name, Entrances: []string{hostName(f.entrance())}})
	})
	if err != nil {
		return
	}
	a := &attempt{Tenant: cf.Tenant, Name: name, Spec: f}
	o := order{Op: "send", Tenant: cf.Tenant, Ticket: cf.Ticket, Key: rand.Uint64(), Spec: f}
	send := l.workers[workerName(f.Src, false)].do(&a.Send, o)
	if !l.within(time.Minute, send.done) {
		send.abort()
	}
	l.mu.Lock()
	l.Refused = append(l.Refused, a)
	l.mu.Unlock()
	l.do("cancel", "slow", name, func(c *client.Client) (client.Coflow, error) { return c.Cancel(l.ctx, cf.ID, "audit") })
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (l *load) within(d time.Duration, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-time.After(d):
	case <-l.ctx.Done():
	}
	return false
}

// flow repeats a flow with a higher attempt until it has arrived, or the coflow has ended. It calls begun if the flow
// is Early, and what should be its last attempt has delivered a byte. If it sends the flow Again, it stores the first such
// attempt's number in redone. It reports whether the flow has arrived.
func (l *load) flow(cf client.Coflow, id uint64, f flow, ended chan struct{}, begun func(), redone *atomic.Uint32) bool {
	elsewhere := func() {
		if !f.connection() && f.Until == 0 && f.Flaw == "" {
			f.Src, f.Dst = rand.IntN(l.Plan.Hosts), rand.IntN(l.Plan.Hosts)
		}
	}
	for number, redo, owed := uint32(0), false, true; number < 60 && l.ctx.Err() == nil && (owed || !closed(ended)); number++ {
		owed = false
		a := &attempt{Tenant: cf.Tenant, Name: cf.Name, ID: id, Number: number, Redo: redo, Spec: f}
		o := order{Op: "recv", Tenant: cf.Tenant, Ticket: cf.Ticket, Flow: client.Flow{ID: id, Attempt: number}, Key: rand.Uint64(), Spec: f}
		recv := l.workers[workerName(f.Dst, f.Mortal)].do(&a.Recv, o)
		o.Op = "send"
		send := l.workers[workerName(f.Src, f.Mortal)].do(&a.Send, o)
		l.mu.Lock()
		l.Attempts = append(l.Attempts, a)
		l.mu.Unlock()
		if f.Early && f.Again == redo {
			go func() {
				select {
				case <-recv.begun:
					begun()
				case <-recv.done:
				}
			}()
		}
		first, other := send, recv
		select {
		case <-send.done:
		case <-recv.done:
			first, other = recv, send
		case <-l.ctx.Done():
			return false
		}
		// A pool's client can leave before its server has seen the key. If the connection then breaks, the server cannot know.
		if first == send && send.Err == "" && f.Via == viaPool && !f.Pull {
			select {
			case <-recv.done:
			case <-l.ctx.Done():
			case <-send.broke:
				if !l.within(time.Second, recv.done) && !closed(recv.begun) {
					recv.abort()
				}
			}
		}
		// So can one that pulls nothing.
		if first == recv && recv.Err == "" && f.Via == viaPool && f.Pull && f.Size == 0 {
			select {
			case <-send.done:
			case <-l.ctx.Done():
			case <-recv.broke:
				if !l.within(time.Second, send.done) && !closed(send.begun) {
					send.abort()
				}
			}
		}
		if first.Err == "" && l.within(time.Hour, other.done) && send.Err == "" && (!f.Half || recv.Err == "") {
			if !f.Again || redo {
				return true
			}
			elsewhere()
			f.Reader, redo, owed = "last", true, true
			redone.Store(number + 1)
			continue
		}
		// An end whose peer died before they had met cannot know. Any other is left alone, and must end by itself.
		if !l.within(time.Second, other.done) && !closed(recv.begun) {
			other.abort()
		}
		if strings.HasPrefix(first.Err, "ended") || f.connection() && (number == 3 || f.Early) && f.Until == 0 {
			return false
		}
		l.within(200*time.Millisecond, ended)
		if rand.IntN(2) == 0 {
			elsewhere()
		}
	}
	return false
}

// every starts f about perSecond times a second, with at most limit at once.
func (l *load) every(seed uint64, perSecond float64, limit int, f func(r *rand.Rand)) {
	l.jobs.Go(func() {
		r, room := rand.New(rand.NewPCG(l.Plan.Seed, seed)), make(chan struct{}, limit)
		for ; now() < l.until; sleep(int64(r.ExpFloat64() / (perSecond * l.Plan.Jobs) * 1e9)) {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			select {
			case room <- struct{}{}:
				l.jobs.Go(func() { f(own); <-room })
			default:
			}
		}
	})
}

func (l *load) start() {
	hosts, port := l.Plan.Hosts, l.Plan.port()
	size := func(r *rand.Rand, least, most float64) int64 { // in seconds of a port, evenly on a log scale
		return int64(port * least * math.Pow(most/least, r.Float64()))
	}
	pair := func(r *rand.Rand, size int64) flow {
		f := flow{Src: r.IntN(hosts), Dst: min(r.IntN(hosts), r.IntN(hosts)), Size: size}
		if r.IntN(50) == 0 {
			f.Size = int64(r.IntN(2))
		}
		return f
	}
	// A giant on all hosts but two, a heavy tenant of deep coflows where it is most crowded, and a flow that is nearly alone.
	var giant []flow
	for src := range hosts - 2 {
		for dst := range hosts - 2 {
			if src != dst {
				giant = append(giant, flow{Src: src, Dst: dst, Until: l.until})
			}
		}
	}
	l.jobs.Go(func() { l.job("giant", "giant", "watched", giant...) })
	for _, p := range [][2]int{{1, 0}, {2, 3}, {hosts - 2, hosts - 1}} {
		l.jobs.Go(func() { l.job("steady", "steady", "watched", flow{Src: p[0], Dst: p[1], Until: l.until}) })
	}
	l.jobs.Go(func() {
		l.job("slow", "napper", "watched", flow{Src: 3, Dst: 0, Until: l.until - 10*sec, Reader: "slow"}, flow{Src: 4, Dst: 0, Until: l.until},
			flow{Src: 5, Dst: 1, Until: l.until, Mortal: true})
	})
	// Writers that rest show a count that has stayed short by a little.
	for h := range hosts {
		l.jobs.Go(func() {
			l.job("slow", "waves", "watched", flow{Src: (h + 3) % hosts, Dst: h, Until: l.until - 4*sec, Waves: true, Mortal: h%2 == 1})
		})
	}
	if l.Plan.takesClaims() {
		for _, p := range [][2]int{{3, 1}, {5, 0}} {
			l.jobs.Go(func() {
				for ; now() < l.until; sleep(200 * ms) { // a broken connection may fail the coflow, and the load must go on
					l.job("steady", "placed", "watched", flow{Src: p[0], Dst: p[1], Until: l.until, Via: inPlace})
				}
			})
		}
	}
	for _, flaw := range []string{"flip", "repeat"} {
		l.jobs.Go(func() { l.job("slow", "canary", "", flow{Src: 4, Dst: 5, Size: 300 << 10, Flaw: flaw}) })
	}
	l.every(1, 60, 400, func(r *rand.Rand) {
		flows := make([]flow, 1+r.IntN(1+r.IntN(8)))
		listen := r.IntN(3) == 0
		for i := range flows {
			flows[i] = pair(r, size(r, 0.0001, 0.02))
			flows[i].Listen = listen
		}
		l.job("small", "small", []string{"cancelled", ""}[min(1, r.IntN(15))], flows...)
	})
	// The greedy tenant chops its work into coflows that stay in the top queues, and fills two ports with them.
	l.every(2, 400, 150, func(r *rand.Rand) {
		f := flow{Src: 1 + r.IntN(hosts-3), Dst: 0, Size: size(r, 0.004, 0.02)}
		if r.IntN(2) == 0 {
			f.Src, f.Dst = 2, r.IntN(hosts-2)
		}
		l.job("greedy", "greedy", "", f)
	})
	l.every(3, 10, 60, func(r *rand.Rand) {
		flows := make([]flow, 1+r.IntN(4))
		for i := range flows {
			flows[i] = pair(r, size(r, 0.001, 0.1))
			flows[i].Reader, flows[i].Mortal = []string{"slow", "last", "confirm", ""}[r.IntN(4)], r.IntN(3) > 0
			flows[i].Size = min(flows[i].Size, 2<<20)
		}
		l.job("slow", "slow", []string{"cancelled", ""}[min(1, r.IntN(10))], flows...)
	})
	l.every(4, 4, 20, func(r *rand.Rand) {
		f := pair(r, size(r, 0.001, 0.2))
		f.Via = viaTunnel
		l.job("slow", "tunnel", "", f)
	})
	// Connections in either direction, often half-closed and read late, whose coflows are often sealed while they run.
	connections := func(via, fate string) func(*rand.Rand) {
		return func(r *rand.Rand) {
			flows, early := make([]flow, 1+r.IntN(2)), r.IntN(3) > 0 && fate == ""
			for i := range flows {
				f := pair(r, size(r, 0.0002, 0.04))
				f.Via, f.Early, f.Pull, f.Reader = via, early, r.IntN(2) == 0, []string{"slow", "last", ""}[r.IntN(3)]
				f.Half = r.IntN(2) == 0 // a pool's client that has the last word parks with bytes under way
				if via == inPlace && f.Src == f.Dst {
					f.Src = (f.Src + 1) % hosts
				}
				flows[i] = f
			}
			l.job("slow", strings.ReplaceAll(via, " ", "-"), fate, flows...)
		}
	}
	l.every(6, 5, 40, connections(viaTunnel, ""))
	l.every(7, 8, 40, connections(viaPool, ""))
	l.every(20, 2, 20, connections(viaTunnel, "vouched"))
	l.every(21, 2, 20, connections(viaPool, "vouched"))
	if l.Plan.takesClaims() {
		l.every(8, 5, 100, connections(inPlace, ""))
		l.every(22, 2, 20, connections(inPlace, "vouched"))
	} else if l.Plan.InPlace {
		l.every(8, 5, 100, func(r *rand.Rand) {
			src := r.IntN(hosts)
			l.refusedClaim(flow{Src: src, Dst: (src + 1 + r.IntN(hosts-1)) % hosts, Size: 1000, Via: inPlace})
		})
	}
	// A task dies after its last byte, and is run again elsewhere: before the seal, after it, or after the completion.
	l.every(9, 5, 40, func(r *rand.Rand) {
		f := pair(r, size(r, 0.0002, 0.02))
		f.Again, f.Early, f.Dawdle = true, r.IntN(2) == 0, r.Int64N(2*sec)
		l.job("slow", "again", "", f)
	})
	l.every(5, 60, 200, l.flood)
	// Each member is asked directly, mostly about what has just happened.
	for i, n := range l.coords {
		l.every(10+uint64(i), 60, 100, func(r *rand.Rand) {
			l.recentMu.Lock()
			back := []int{30, 300, len(l.recent)}[r.IntN(3)]
			pick := [2]string{"small", "none"}
			if len(l.recent) > 0 {
				pick = l.recent[len(l.recent)-1-r.IntN(min(back, len(l.recent)))]
			}
			l.recentMu.Unlock()
			l.ask(n, "Get", pick[0], pick[1])
		})
	}
}

// flood registers far more than its tenant may, and races two seals and a cancel on what it gets.
func (l *load) flood(r *rand.Rand) {
	const tenant = "flood"
	name, ctx := l.name(tenant, "flood"), l.ctx
	cf, err := l.do("try", tenant, name, func(c *client.Client) (client.Coflow, error) {
		return c.TryRegister(ctx, client.Registration{Name: name})
	})
	if err != nil {
		return
	}
	if cf.State == client.Queued && r.IntN(4) > 0 {
		l.do("register", tenant, name, func(c *client.Client) (client.Coflow, error) { return c.Register(ctx, client.Registration{Name: name}) })
	}
	sleep(r.Int64N(600 * ms))
	var race sync.WaitGroup
	for n := range 2 {
		race.Go(func() {
			l.do(fmt.Sprint("seal", n), tenant, name, func(c *client.Client) (client.Coflow, error) { return c.Seal(ctx, cf.ID, client.FirstFlows(n)) })
		})
	}
	sleep(r.Int64N(3 * ms))
	l.do("cancel", tenant, name, func(c *client.Client) (client.Coflow, error) { return c.Cancel(ctx, cf.ID, "audit") })
	race.Wait()
}
