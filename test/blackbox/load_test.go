package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// Only the flooder goes beyond the limits of admission.
const (
	maxActive = 128
	maxQueued = 32
	flooder   = "flood"
)

var weights = map[string]float64{"etl": 4, "batch": 2, "adhoc": 1.5, "web": 1, flooder: 1}

// A load is five tenants' jobs. The small coflows of web keep the ingress of h0 full, where the giants of etl and batch
// then have little but their guarantees.
type load struct {
	*record
	ctx     context.Context // Once this ends, whatever is unfinished counts as hung.
	stop    chan struct{}
	tenants map[string]tenant
	hosts   int
	seed    uint64
	names   atomic.Uint64
	workers sync.WaitGroup
}

func (l *load) running() bool { return l.pause(0) }

// pause sleeps, and reports whether the load is still on.
func (l *load) pause(d time.Duration) bool {
	if d > 0 {
		select {
		case <-l.stop:
		case <-time.After(d):
		}
	}
	select {
	case <-l.stop:
		return false
	default:
		return true
	}
}

func (l *load) start() {
	var streams uint64
	repeat := func(workers int, tenant string, work func(*job)) {
		for range workers {
			streams++
			random := rand.New(rand.NewPCG(l.seed, streams))
			l.workers.Go(func() {
				for l.running() {
					work(l.newJob(tenant, random))
				}
			})
		}
	}
	repeat(1, "etl", func(j *job) { j.giant([2]int{1, 0}, [2]int{2, 0}, [2]int{2, 0}, [2]int{1, 3}) })
	repeat(1, "etl", func(j *job) { j.giant([2]int{3, 4}) })
	repeat(10, "batch", func(j *job) { j.giant([2]int{1 + j.random.IntN(l.hosts-1), 0}) })
	repeat(8, "web", (*job).small)
	repeat(4, "adhoc", (*job).uneven)
	repeat(2, "adhoc", (*job).race)
	repeat(1, "adhoc", (*job).trickle)
	repeat(1, flooder, (*job).flood)
	repeat(3, "adhoc", (*job).sealEarly)
	repeat(1, "adhoc", (*job).again)
}

// A job is the life of one coflow.
type job struct {
	*load
	tenant
	key    key
	random *rand.Rand // for the job's first goroutine alone
	id     client.ID
	ticket string
	ended  atomic.Bool

	entrances []string // for a job of connections
	givesWord bool     // for its streams, if it has that when it seals
}

func (l *load) newJob(tenant string, random *rand.Rand) *job {
	n := l.names.Add(1)
	return &job{load: l, tenant: l.tenants[tenant], key: key{tenant, fmt.Sprint("job-", n)}, random: random, givesWord: n%4 == 0}
}

func (j *job) upTo(d time.Duration) time.Duration { return time.Duration(j.random.Int64N(int64(d))) }

// bytes draws a size between two lengths of a port's time, evenly on a logarithmic scale.
func (j *job) bytes(least, most time.Duration) int64 {
	return int64(j.capacity * least.Seconds() * math.Pow(float64(most)/float64(least), j.random.Float64()))
}

func (j *job) anywhere(size int64) transfer {
	src := j.random.IntN(j.hosts)
	return transfer{src: src, dst: (src + 1 + j.random.IntN(j.hosts-1)) % j.hosts, size: size}
}

func (j *job) giant(pairs ...[2]int) {
	var transfers []transfer
	for _, p := range pairs {
		transfers = append(transfers, transfer{src: p[0], dst: p[1], size: endless})
	}
	j.workers.Go(func() {
		for j.pause(200 * time.Millisecond) {
			j.find()
		}
	})
	j.shuffle(transfers, false)
}

func (j *job) small() {
	transfers := make([]transfer, 1+j.random.IntN(3))
	for i := range transfers {
		transfers[i] = transfer{src: 1 + j.random.IntN(j.hosts-1), size: j.bytes(2*time.Millisecond, 100*time.Millisecond)}
	}
	j.shuffle(transfers, j.random.IntN(2) == 0)
}

// uneven is a shuffle in waves, with every kind of awkward application.
func (j *job) uneven() {
	transfers := make([]transfer, 1+j.random.IntN(6))
	for i := range transfers {
		x := j.anywhere(j.bytes(10*time.Microsecond, 300*time.Millisecond))
		x.delay = time.Duration(i/2) * 300 * time.Millisecond
		switch j.random.IntN(8) {
		case 0:
			x.rest = j.upTo(1500 * time.Millisecond)
			x.size = 200 << 10
		case 1:
			x.sync = j.upTo(time.Second)
		case 2:
			x.senderQuits = true
		case 3:
			x.receiverQuits = true
		case 4:
			x.size = j.random.Int64N(2)
		}
		transfers[i] = x
	}
	j.shuffle(transfers, j.random.IntN(2) == 0)
}

// sealEarly is a job that seals and waits in one call while its flows move. Some of these calls are cut short, or meet a cancel.
func (j *job) sealEarly() {
	if !j.admit(0) {
		return
	}
	var others sync.WaitGroup
	defer others.Wait()
	flows := uint64(1 + j.random.IntN(3))
	for id := range flows {
		x := j.anywhere(j.bytes(10*time.Microsecond, 50*time.Millisecond))
		x.sync = j.upTo(50 * time.Millisecond)
		others.Go(func() { j.deliver(id, x) })
	}
	switch delay := j.upTo(30 * time.Millisecond); j.random.IntN(6) {
	case 0:
		ctx, stop := context.WithTimeout(j.ctx, delay)
		defer stop()
		j.sealAndWait(ctx, flows)
	case 1:
		others.Go(func() { time.Sleep(delay / 4); j.cancel(j.ctx) })
	}
	j.sealAndWait(j.ctx, flows)
}

// again loses a flow's output after it has arrived, and sends it again between other hosts. Its seal names that attempt
// before it is open.
func (j *job) again() {
	if !j.admit(0) {
		return
	}
	size := j.bytes(time.Millisecond, 20*time.Millisecond)
	next := j.deliver(0, j.anywhere(size)).id.Attempt + 1
	s := client.FirstFlows(1)
	s.Attempts = map[client.FlowID]uint32{0: next}
	j.sealWith(j.ctx, s)
	x := j.anywhere(size)
	x.delay = j.upTo(time.Second)
	var retry sync.WaitGroup
	retry.Go(func() { j.deliverFrom(client.Flow{Attempt: next}, x) })
	j.wait()
	retry.Wait()
}

// trickle opens new flows of one coflow all the time, with or without coordinators.
func (j *job) trickle() {
	if !j.admit(0) {
		return
	}
	var flows sync.WaitGroup
	var n uint64
	for ; j.pause(300 * time.Millisecond); n++ {
		id := n
		x := j.anywhere(j.bytes(time.Millisecond, 5*time.Millisecond))
		flows.Go(func() { j.deliver(id, x) })
	}
	j.seal(j.ctx, n)
	flows.Wait()
	j.wait()
}

// race registers one name several times at once, and then lets seals, cancels, look-ups and a flow collide. Some calls
// are cut short, and some coflows are abandoned.
func (j *job) race() {
	j.pause(j.upTo(200 * time.Millisecond))
	var racers sync.WaitGroup
	enter := func(do func(context.Context)) {
		delay := j.upTo(20 * time.Millisecond)
		limit := time.Hour
		if j.random.IntN(3) == 0 {
			limit = j.upTo(3 * time.Millisecond)
		}
		racers.Go(func() {
			time.Sleep(delay)
			ctx, stop := context.WithTimeout(j.ctx, limit)
			defer stop()
			do(ctx)
		})
	}
	defer racers.Wait()
	enter(func(ctx context.Context) { j.register(ctx, time.Second) })
	enter(func(context.Context) { j.find() })
	time.Sleep(j.upTo(20 * time.Millisecond))
	if !j.admit(time.Second) {
		return
	}
	x := j.anywhere(j.bytes(time.Millisecond, 20*time.Millisecond))
	racers.Go(func() { j.attempt(client.Flow{}, x) })
	enter(func(ctx context.Context) { j.seal(ctx, 1) })
	enter(func(ctx context.Context) { j.seal(ctx, 2) }) // if this wins, a flow is missing for ever
	enter(func(context.Context) { j.find() })
	if j.random.IntN(4) > 0 {
		enter(j.cancel)
	}
	j.wait()
}

// flood asks for ten times what the cluster admits, and abandons all that it gets.
func (j *job) flood() {
	if !j.pause(2*time.Second + j.upTo(3*time.Second)) {
		return
	}
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() {
			for range 10 * maxActive / 32 {
				j.newJob(flooder, nil).register(j.ctx, time.Second)
			}
		})
	}
	callers.Wait()
	j.pause(20 * time.Second)
}

func (j *job) shuffle(transfers []transfer, sealFirst bool) {
	if !j.admit(0) {
		return
	}
	var flows sync.WaitGroup
	var whole atomic.Int64
	for id, x := range transfers {
		flows.Go(func() {
			if j.deliver(uint64(id), x).isWhole() {
				whole.Add(1)
			}
		})
	}
	s := client.FirstFlows(len(transfers))
	if !sealFirst {
		flows.Wait()
		s.Received = j.givesWord && whole.Load() == int64(len(transfers))
	}
	j.sealWith(j.ctx, s)
	j.wait()
	flows.Wait()
}

// admit registers the job, and reports whether it has a ticket.
func (j *job) admit(idle time.Duration) bool {
	for j.ctx.Err() == nil {
		if c, err := j.register(j.ctx, idle); err == nil && c.State != client.Queued {
			j.id = c.ID
			j.ticket = c.Ticket
			return c.State == client.Active
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}

func (j *job) call(c call, do func() (client.Coflow, error)) (client.Coflow, error) {
	c.coflow = j.key
	c.from = j.now()
	c.answer, c.err = do()
	c.to = j.now()
	if ended, ok := errors.AsType[*client.EndedError](c.err); ok {
		c.answer = ended.Coflow
		c.err = nil
	}
	if c.err == nil && c.answer.State.Ended() {
		j.ended.Store(true)
	}
	note(j.record, &j.calls, c)
	return c.answer, c.err
}

func (j *job) register(ctx context.Context, idle time.Duration) (client.Coflow, error) {
	return j.call(call{verb: register, entrances: j.entrances != nil}, func() (client.Coflow, error) {
		return j.TryRegister(ctx, client.Registration{Name: j.key.name, IdleTimeout: idle, Entrances: j.entrances})
	})
}

func (j *job) seal(ctx context.Context, flows uint64) { j.sealWith(ctx, client.FirstFlows(int(flows))) }

func (j *job) sealWith(ctx context.Context, s client.Seal) {
	j.call(call{verb: seal, flows: s.Flows.Len(), attempts: s.Attempts, word: s.Received}, func() (client.Coflow, error) { return j.Seal(ctx, j.id, s) })
}

func (j *job) sealAndWait(ctx context.Context, flows uint64) {
	j.call(call{verb: seal, flows: flows, waits: true}, func() (client.Coflow, error) { return j.SealAndWait(ctx, j.id, client.FirstFlows(int(flows))) })
}

func (j *job) cancel(ctx context.Context) {
	j.call(call{verb: cancel}, func() (client.Coflow, error) { return j.Cancel(ctx, j.id, "it lost a race") })
}

func (j *job) wait() {
	j.call(call{verb: lookUp}, func() (client.Coflow, error) { return j.Wait(j.ctx, j.id) })
}

func (j *job) find() (client.Coflow, error) {
	return j.call(call{verb: lookUp}, func() (client.Coflow, error) { return j.Find(j.ctx, "", j.key.name) })
}

// sweep looks up every name that was ever used, and waits for the coflows that have yet to end.
func (l *load) sweep() {
	var callers sync.WaitGroup
	turns := make(chan struct{}, 32)
	for k := range l.histories() {
		turns <- struct{}{}
		callers.Go(func() {
			j := &job{load: l, tenant: l.tenants[k.tenant], key: k}
			c, err := j.find()
			<-turns
			if err == nil && !c.State.Ended() {
				j.id = c.ID
				j.wait()
			}
		})
	}
	callers.Wait()
}
