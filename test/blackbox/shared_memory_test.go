package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// fastPort is the capacity, in bytes a second, from which a client shares memory with its agent.
const fastPort = 4e9 / 8

// sharedRegions returns the addresses at which a process has mapped agents' files.
func sharedRegions(pid int) (regions map[[2]int64]bool) {
	regions = map[[2]int64]bool{}
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(maps)) {
		var r [2]int64
		if _, err := fmt.Sscanf(line, "%x-%x", &r[0], &r[1]); err == nil && strings.Contains(line, "memfd:") {
			regions[r] = true
		}
	}
	return regions
}

func (c *cluster) requireSharing(hosts ...*node) {
	for _, n := range hosts {
		if len(sharedRegions(n.PID())) == 0 {
			c.t.Errorf("%s shares no memory with its clients, so this is no evidence for that path", n.name)
		}
	}
}

// keepBusy has the tenant web send flows from h0 to h1 and back until stop, which checks what became of them.
func (x trial) keepBusy() (stop func()) {
	r := &record{terms: terms{capacity: x.capacity}, began: time.Now()}
	l := &load{record: r, ctx: x.ctx, stop: make(chan struct{}), tenants: map[string]tenant{"web": x.connect("web")}}
	for src := range 2 {
		l.workers.Go(func() {
			for l.running() {
				l.newJob("web", nil).shuffle([]transfer{{src: src, dst: 1 - src, size: 8e6}, {src: src, dst: 1 - src, size: 50e3}}, true)
			}
		})
	}
	return func() {
		close(l.stop)
		l.workers.Wait()
		x.requireSharing(x.hosts[:2]...)
		for _, promise := range []string{"exactly_once", "flows_resume", "complete_after_ack", "service_counts"} {
			if v := checkOf(promise)(r); v.checked == 0 || len(v.violations) > 0 {
				x.t.Errorf("%s: %+v", promise, v)
			}
		}
		for k, h := range r.histories() { // the checks above excuse a coflow that fails with a reason
			if answers := h.answers(); len(answers) == 0 || answers[len(answers)-1].answer.State != client.Complete {
				x.t.Errorf("%v did not complete: %+v", k, h.calls)
			}
		}
	}
}

func TestSharedMemoryCarriesFlowsThroughDamage(t *testing.T) {
	x := newTrialAt(t, fastPort, time.Minute)
	stop := x.keepBusy()
	mend := x.network.damage(between("h0", "h"), 5e6)
	for x.network.damaged.Load() < 40 && x.ctx.Err() == nil {
		time.Sleep(tick)
	}
	mend()
	stop()
}

// A client that corrupts its shared memory may spoil its own flows, but neither another tenant's flows nor the agent, whose
// death the cluster would report.
func TestAClientThatCorruptsSharedMemoryHarmsOnlyItself(t *testing.T) {
	skipIfShort(t)
	x := newTrialAt(t, fastPort, 2*time.Minute)
	others := sharedRegions(os.Getpid())
	x.expect("connecting to h0", x.on["h0"].ConnectAgent(), nil)
	x.expect("connecting to h1", x.on["h1"].ConnectAgent(), nil)
	var own [][2]int64
	for r := range sharedRegions(os.Getpid()) {
		if !others[r] {
			own = append(own, r)
		}
	}
	memory, err := os.OpenFile("/proc/self/mem", os.O_WRONLY, 0)
	if err != nil || len(own) == 0 {
		t.Fatalf("%d regions to spoil: %v", len(own), err)
	}
	defer memory.Close()

	stop := x.keepBusy()
	ctx, endAttack := context.WithCancel(x.ctx)
	var attackers sync.WaitGroup
	// An arena begins with its counts. Once they are spoilt a client falls back on the socket, so they are spared at first.
	var spared atomic.Int64
	spared.Store(64 << 10)
	attackers.Go(func() {
		for junk := randomBytes(4 << 10); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			r := own[rand.N(len(own))]
			memory.WriteAt(junk, r[0]+spared.Load()+rand.N(int64(1)<<rand.N(23))) // mostly near the start, which is in use
		}
	})
	tampered := 0
	attackers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * tick) {
			tampered += x.tamperWithFile(x.hosts[0])
		}
	})
	ticket := x.register("vandal").Ticket
	id := client.FlowID(0)
	spoilt := 0
	send := func() {
		id++
		if err := x.move(ticket, id, "h1", 4e6); err != nil {
			x.expect("a spoilt flow", err, client.ErrAborted)
			spoilt++
		}
	}
	for spoilt < 20 && ctx.Err() == nil {
		send()
	}
	spared.Store(0)
	for range 50 {
		send()
	}
	endAttack()
	attackers.Wait()
	if spoilt < 20 || tampered == 0 {
		t.Errorf("the attack spoilt %d flows and tampered with %d files, which is no evidence", spoilt, tampered)
	}
	stop()
}

// tamperWithFile takes the file that an agent offers a new client, and tries to shrink it. If the file could shrink, the agent
// would die at its next access to the mapping.
func (x trial) tamperWithFile(host *node) (files int) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(host.dir, "agent.sock")})
	if err != nil {
		x.t.Error(err)
		return 0
	}
	defer conn.Close()
	rights := make([]byte, syscall.CmsgSpace(4))
	_, n, _, _, _ := conn.ReadMsgUnix([]byte{0}, rights)
	messages, _ := syscall.ParseSocketControlMessage(rights[:n])
	for _, m := range messages {
		fds, _ := syscall.ParseUnixRights(&m)
		for _, fd := range fds {
			const punchHole, addSeals, noMoreSeals = 3, 1033, 1
			x.expect("shrinking the shared file", syscall.Ftruncate(fd, 0), syscall.EPERM)
			syscall.Fallocate(fd, punchHole, 0, 1<<30)
			syscall.Syscall(syscall.SYS_FCNTL, uintptr(fd), addSeals, noMoreSeals)
			syscall.Close(fd)
			files++
		}
	}
	conn.Write(randomBytes(100))
	return files
}
