package tunnel_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// survivor returns the process that the agent of h0 has started.
func (b *testbed) survivor() *os.Process { return b.survivorOf(0) }

func (b *testbed) survivorOf(host int) *os.Process {
	b.Helper()
	want := fmt.Sprintf("%s\x00%d\x00", agent.SurvivorName, b.AgentPID(host))
	for ; b.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for _, path := range must(filepath.Glob("/proc/[0-9]*/cmdline")) {
			if line, _ := os.ReadFile(path); string(line) == want {
				return must(os.FindProcess(must(strconv.Atoi(filepath.Base(filepath.Dir(path))))))
			}
		}
	}
	b.Fatal("the agent has no survivor")
	return nil
}

// pause returns the function that kills the paused agent of h0, and starts the next.
func (b *testbed) pause() (replace func()) {
	resume := must(b.Inject(b.ctx, fault.PauseAgent, 0))
	time.Sleep(200 * time.Millisecond) // All of the agent's threads stop.
	return func() {
		b.restart(0)
		b.check(resume())
	}
}

func (b *testbed) expectCompletes(cf client.Coflow) {
	b.Helper()
	if got := b.sealedState(cf, time.Minute); got.State != client.Complete {
		b.Errorf("coflow %d is %v: %s", cf.ID, got.State, got.Reason)
	}
}

func TestAnUnreadMoveFailsItsCoflowAndNoOther(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	left, untouched := b.register(), b.register()
	near, _ := b.dial(1, left)
	b.orderAt(tunnel.OpMove, b.coflow, 1) // The coflow has a tally here, and that is settled.
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	b.expectCompletes(left)
	time.Sleep(time.Second) // The second binding ends too.
	replace := b.pause()
	b.orderAt(tunnel.OpMove, b.coflow, 1)
	must(near.Write([]byte{1}))
	replace()
	b.restart(0) // The next agent has recorded what it was left.
	b.expectLoss()
	b.expectCompletes(untouched)
}

// fill sends orders that do nothing. They fill a socket of the usual size. See also overfill.
func (b poolbed) fill() {
	for range 8000 {
		b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: 2, Host: "a name that only takes up some room"}))
	}
}

func TestAMoveThatIsStillInItsOwnersSocketIsNotMissed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newPoolbed(t, 0)
	untouched := b.register()
	var replace func()
	cf, _ := b.uploadUnread(func() {
		replace = b.pause()
		b.fill()
	})
	replace()
	b.coflow = cf
	b.expectLoss()
	b.expectCompletes(untouched)
}

func TestWithoutItsSurvivorAPoolCastsDoubtOnItsHost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, signal := range map[string]os.Signal{"killed": syscall.SIGKILL, "stopped": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			lenient, elsewhere := b.register(), b.register()
			var replace func()
			cf, _ := b.uploadUnread(func() {
				survivor := b.survivor()
				t.Cleanup(func() { survivor.Kill() })
				replace = b.pause()
				b.check(survivor.Signal(signal))
			})
			replace()
			b.restart(0) // The doubt outlives the agent that found it.
			b.coflow = cf
			b.expectLoss()
			must(b.job.SealAndWait(b.ctx, lenient.ID, client.Seal{Tunnels: true, AcceptBroken: true}))
			must(b.job.SealAndWait(b.ctx, elsewhere.ID, client.Seal{Tunnels: true, Hosts: []string{"h1"}}))
			b.check(b.AwaitLeases(b.ctx))
			time.Sleep(time.Second) // The leader dates an agent's records by a report, which takes a moment to come.
			b.expectCompletes(b.register())
		})
	}
}

func TestAPoolThatHasClosedCastsNoDoubt(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	earlier := b.register()
	near, _ := b.dial(1, earlier)
	b.park(1, earlier)
	b.pool.Close()
	b.expectReset("the client", near)
	b.check(b.survivor().Kill())
	b.restart(0)
	b.expectCompletes(b.coflow)
}

func TestAKillFailsNoCoflowWhosePortsAreIdle(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	used := b.open(b.request())
	near, far := b.connect(used, b.target)
	b.finishWell(used, near, far)
	b.open(b.request())
	b.order(tunnel.OpOpen, 1, b.coflow)
	b.next(tunnel.Listening, 1, "")
	b.restart(0)
	b.expectCompletes(b.coflow)
}

func TestAnIdlePortExcusesNoOtherConnection(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.abandonUpload()
	b.openOnce()
	b.restart(0)
	b.restart(0) // The port is settled once, and not again.
	b.expectLoss()
}

func TestWithoutItsSurvivorAPortFailsItsCoflow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	entrance := b.openOnce()
	survivor := b.survivor()
	replace := b.pause()
	must(b.own(must(net.Dial("tcp", entrance.Address))).Write([]byte("hello")))
	b.check(survivor.Kill())
	replace()
	b.expectLoss()
}

func TestAPortClosesWhileTheSurvivorHasItsCopy(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	entrance := b.open(b.request())
	survivor := b.survivor()
	b.check(survivor.Signal(syscall.SIGSTOP))
	defer survivor.Kill()
	b.complete()
	if conn, err := net.DialTimeout("tcp", entrance.Address, time.Second); err == nil {
		conn.Close()
		t.Error("the port still takes connections")
	}
}

func TestAStoppedSurvivorDelaysNoServersReset(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	_, far := b.dial(1, b.coflow)
	survivor := b.survivorOf(1)
	defer survivor.Kill()
	time.Sleep(500 * time.Millisecond) // It is given the server's socket.
	b.check(survivor.Signal(syscall.SIGSTOP))
	must(b.job.Cancel(b.ctx, b.coflow.ID, "enough"))
	b.check(far.SetReadDeadline(time.Now().Add(30 * time.Second)))
	b.expectReset("the server", far)
}

// otherTenantsPool is a second pool on h0, with a parked connection. Its control takes any bytes.
func (b poolbed) otherTenantsPool() (other poolbed, control *net.TCPConn) {
	bed := *b.testbed
	bed.job = b.Client(otherTenant, 0)
	bed.coflow = bed.register()
	control = b.upgrade(new(net.Dialer))
	other = poolbed{&bed, tunnel.PoolOn(control), b.target}
	earlier := other.register()
	other.dial(1, earlier)
	other.park(1, earlier)
	return other, control
}

func TestJunkInAPoolFailsOnlyItsOwnTenantsCoflows(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	var tickets strings.Builder
	for i := range 17000 {
		fmt.Fprintf(&tickets, `{"op":"move","id":1,"ticket":"%0100d"}`+"\n", i)
	}
	for name, junk := range map[string]string{
		"no order": "junk\n", "a long line": "{}\n" + strings.Repeat("x", 100_000), "tickets": tickets.String(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			earlier := b.register()
			b.dial(1, earlier)
			b.park(1, earlier)
			hostile, control := b.otherTenantsPool()
			replace := b.pause()
			control.SetWriteDeadline(time.Now().Add(2 * time.Second))
			_, unsent := control.Write([]byte(junk))
			replace()
			b.restart(0) // The ledger keeps the tenants apart.
			b.expectCompletes(b.coflow)
			if unsent == nil { // The junk may hide a move.
				hostile.expectLoss()
			}
		})
	}
}

// This is what the crash of a container does.
func TestWithoutItsSurvivorAPoolCastsNoDoubtOnOtherTenants(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	crash := func() {
		survivor := b.survivor()
		replace := b.pause()
		b.check(survivor.Kill())
		replace()
		b.check(b.AwaitLeases(b.ctx))
		time.Sleep(time.Second) // The leader dates an agent's records by a report, which takes a moment to come.
	}
	other, _ := b.otherTenantsPool()
	crash()
	b.expectCompletes(b.coflow)

	b.coflow = b.register()
	later := other.register()
	b.pool = b.openPool()
	earlier := b.register()
	b.dial(1, earlier)
	b.park(1, earlier)
	crash()
	b.expectLoss()
	other.expectLoss()
	other.expectCompletes(later)
}

func TestASurvivorThatIsKilledIsReplaced(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	untouched := b.register()
	var replace func()
	cf, _ := b.uploadUnread(func() {
		first := b.survivor()
		b.check(first.Kill())
		for b.survivor().Pid == first.Pid {
		}
		b.otherTenantsPool() // A new pool waits until the survivor has been given the old ones.
		replace = b.pause()
	})
	replace()
	b.coflow = cf
	b.expectLoss()
	b.expectCompletes(untouched)
}

func TestANewSurvivorIsGivenTheIdlePorts(t *testing.T) {
	t.Parallel()
	for name, used := range map[string]bool{"idle": false, "a connection waits": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			entrance := b.openOnce()
			first := b.survivor()
			b.check(first.Kill())
			for b.survivor().Pid == first.Pid {
			}
			b.otherTenantsPool() // A new pool waits until the survivor has been given the ports.
			replace := b.pause()
			if used {
				must(b.own(must(net.Dial("tcp", entrance.Address))).Write([]byte("hello")))
			}
			replace()
			if used {
				b.expectLoss()
			} else {
				b.expectCompletes(b.coflow)
			}
		})
	}
}

func TestANewSurvivorIsGivenMorePortsThanItsSocketHolds(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const ports = 500
	b := newTestbed(t)
	for range ports {
		b.openOnce()
	}
	first := b.survivor()
	b.check(first.Kill())
	for b.survivor().Pid == first.Pid {
	}
	for held, began := 0, time.Now(); held < ports; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the survivor has %d files for %d ports", held, ports)
		}
		held = len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", b.survivor().Pid))))
	}
}

func TestAStoppedSurvivorHidesNoDeathFromPrograms(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	_, control := b.otherTenantsPool()
	entrance := b.openOnce()
	survivor := b.survivor()
	defer survivor.Kill()
	b.check(survivor.Signal(syscall.SIGSTOP))
	replace := b.pause()
	near := b.own(must(net.Dial("tcp", entrance.Address)))
	replace()
	for who, conn := range map[string]net.Conn{"the client": near, "the pool's owner": control} {
		conn.SetDeadline(time.Now().Add(10 * time.Second))
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s still waits", who)
		}
	}
}

func TestAPoolEndsWhileTheSurvivorHasItsCopy(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	_, control := b.otherTenantsPool()
	survivor := b.survivor()
	defer survivor.Kill()
	b.check(survivor.Signal(syscall.SIGSTOP))
	b.check(control.CloseWrite())
	control.SetDeadline(time.Now().Add(10 * time.Second))
	must(io.ReadAll(control))
}

func TestAMoveToANewTenantThatDiesWithAgentAndSurvivorMakesNoCompleteCoflow(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T130", Symptom: "its byte never arrived", Sometimes: true, Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	b.job = b.Client(otherTenant, 0)
	theirs := b.register()
	survivor := b.survivor()
	replace := b.pause()
	b.orderAt(tunnel.OpMove, theirs, 1)
	must(near.Write([]byte{1}))
	b.check(survivor.Kill())
	replace()
	b.expectArrivedIfComplete(theirs, far)
}

func TestAnIdlePoolThatDiesWithAgentAndSurvivorFailsNoOtherCoflow(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "A112", Symptom: "has lost its record", Sometimes: true, Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow)
	b.park(1, b.coflow)
	untouched := b.register()
	survivor := b.survivor()
	replace := b.pause()
	b.check(survivor.Kill())
	replace()
	if cf := b.sealedState(untouched, time.Minute); cf.State != client.Complete {
		t.Errorf("the coflow is %v: %s", cf.State, cf.Reason)
	}
}

// The server answers early and ends its direction, and the client writes on. The server reads what came before only while the
// entrance stands still, so the exit alone sees that part end.
func TestAnExitVouchesForNoBindingWhoseClientWroteOn(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(near.Write(noise(1000)))
	must(far.Write([]byte("ok")))
	b.check(far.CloseWrite())
	time.Sleep(500 * time.Millisecond) // The entrance hears of that end.
	must(io.ReadFull(near, make([]byte, 2)))
	time.Sleep(50 * time.Millisecond)
	late, _ := near.Write(noise(5000))
	time.Sleep(50 * time.Millisecond)
	replace := b.pause()
	far.SetReadDeadline(time.Now().Add(time.Second))
	read, _ := io.Copy(io.Discard, far)
	replace()
	if read < int64(1000+late) {
		b.expectLoss()
	}
}
