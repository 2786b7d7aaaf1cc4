package tunnel_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A mishap is what befalls the agents of h0 and h1, and whether any leader hears them meanwhile.
type mishap struct {
	near, far fault.Kind
	outage    bool
}

var mishaps = map[string]mishap{
	"the near agent is killed":                  {near: fault.KillAgent},
	"the near agent is stopped":                 {near: fault.RestartAgent},
	"the near agent is wiped":                   {near: fault.WipeAgent},
	"the far agent is wiped":                    {far: fault.WipeAgent},
	"both are killed in an outage":              {fault.KillAgent, fault.KillAgent, true},
	"the near one is wiped in an outage":        {fault.WipeAgent, "", true},
	"the near one is rewound in an outage":      {fault.RewindAgent, "", true},
	"one is wiped and one killed, in an outage": {fault.WipeAgent, fault.KillAgent, true},
	"one is killed and one wiped, in an outage": {fault.KillAgent, fault.WipeAgent, true},
}

func (b *testbed) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// suffer runs before while the agents are whole and any outage has begun, and returns when all nodes run again.
func (b *testbed) suffer(m mishap, before func()) {
	b.check(errors.Join(b.KeepAgentDisk(0), b.KeepAgentDisk(1)))
	var undo []func() error
	if m.outage {
		undo = append(undo, must(b.Inject(b.ctx, fault.KillCoordinators, 0)))
	}
	before()
	for host, kind := range []fault.Kind{m.near, m.far} {
		if kind != "" {
			undo = append(undo, must(b.Inject(b.ctx, kind, host)))
		}
	}
	for _, restart := range slices.Backward(undo) {
		b.check(restart())
	}
}

func (b *testbed) openOnce() *tunnel.Tunnel {
	r := b.request()
	r.Once = true
	return b.open(r)
}

// abandonUpload leaves bytes that their sender takes for delivered, and that the target has not read.
func (b *testbed) abandonUpload() {
	near, _ := b.connect(b.openOnce(), b.listen(allowedPort))
	must(near.Write(noise(fitsInSocket)))
	b.check(near.Close())
}

// loseUpload has a server close with a byte unread, and waits until the entrance knows.
func (b *testbed) loseUpload() {
	entrance := b.openOnce()
	near, far := b.connect(entrance, b.listen(allowedPort))
	must(near.Write([]byte{1}))
	b.awaitUnread(far, 1)
	b.check(far.Close())
	b.expect(entrance, tunnel.Broken, tunnel.TargetFailed)
}

// finishWell ends a connection with every byte read, and waits until its entrance knows.
func (b *testbed) finishWell(entrance *tunnel.Tunnel, near, far *net.TCPConn) {
	for _, way := range [][2]*net.TCPConn{{near, far}, {far, near}} {
		b.check(way[0].CloseWrite())
		must(io.ReadAll(way[1]))
	}
	b.expect(entrance, tunnel.Finished, "")
}

func TestNoMishapHidesALostUpload(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	all := map[string]mishap{
		"both are wiped in an outage":   {fault.WipeAgent, fault.WipeAgent, true},
		"both are rewound in an outage": {fault.RewindAgent, fault.RewindAgent, true},
	}
	for name, m := range mishaps {
		all[name] = m
	}
	for name, m := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			b.suffer(m, b.abandonUpload)
			b.check(b.AwaitLeases(b.ctx))
			b.sealEntrance()
			if m.near == "" {
				b.expectEnd(client.Failed, client.Unverified)
			} else {
				b.expectEnd(unwitnessedLoss...)
			}
		})
	}
}

func TestNoMishapFailsACoflowWhoseConnectionHasEndedWell(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, m := range mishaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			entrance := b.openOnce()
			near, far := b.connect(entrance, b.listen(allowedPort))
			b.awaitCheckpoint()
			b.suffer(m, func() {
				b.finishWell(entrance, near, far)
				time.Sleep(time.Second) // The exit hears of the end a moment after the entrance.
			})
			b.check(b.AwaitLeases(b.ctx))
			b.sealEntrance()
			b.expectEnd(allRead)
		})
	}
}

func TestASealMayAcceptBrokenConnections(t *testing.T) {
	for host := range 2 {
		b := newTestbed(t)
		b.abandonUpload()
		b.restart(host)
		seal := client.Seal{Tunnels: true, AcceptBroken: true}
		must(b.job.SealAndWait(b.ctx, b.coflow.ID, seal))
		if _, err := b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true}); !errors.Is(err, client.ErrConflict) {
			t.Errorf("a stricter seal gave %v, though the coflow is complete only by the first", err)
		}
	}
}

// The kernel completes a connection for an agent that does not run, so its program can write and leave.
func TestAConnectionThatItsAgentNeverSawLeavesItsCoflowUnverified(t *testing.T) {
	testenv.Long(t)
	for name, m := range map[string]mishap{"killed": {near: fault.KillAgent}, "killed in an outage": {near: fault.KillAgent, outage: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			resume := func() error { return nil }
			b.suffer(m, func() {
				entrance := b.openOnce()
				resume = b.pause(0)
				near := must(net.Dial("tcp", entrance.Address))
				must(near.Write([]byte("hello")))
				b.check(near.Close())
			})
			b.check(resume())
			b.expectState(b.coflow, unwitnessed...)
		})
	}
}

func TestAnAgentsDeathFailsOnlyTheCoflowThatAPooledConnectionIsIn(t *testing.T) {
	testenv.Long(t)
	for host := range 2 {
		b := newPoolbed(t, 0)
		earlier := b.register()
		near, far := b.dial(1, earlier)
		b.order(tunnel.OpMove, 1, b.coflow)
		b.exchange(near, far, 1)
		time.Sleep(time.Second) // Both agents hear that the first binding is over.
		must(near.Write(noise(fitsInSocket)))
		b.order(tunnel.OpPark, 1, client.Coflow{})
		b.restart(host)
		far.Close()
		b.expectState(b.coflow, client.Failed, client.Unverified)
		b.expectAllRead(earlier)
	}
}

func TestAConnectionInTheBacklogAtTheSealIsCarried(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	resume := b.pause(0)
	const connections = 20
	for range connections {
		near := b.own(must(net.Dial("tcp", entrance.Address)))
		must(near.Write([]byte("hello")))
		b.check(near.CloseWrite())
	}
	b.sealEntrance()
	entrance.Close()
	b.check(resume())
	for range connections {
		far := b.own(must(target.Accept()))
		if got := must(io.ReadAll(far)); string(got) != "hello" {
			t.Fatalf("the target got %q", got)
		}
		far.Close()
	}
	b.awaitAllRead(b.coflow)
}

// No other machine knows of these uploads, and another connection of the coflow is known to have ended well.
func TestNoLossOfItsEntrancesRecordsHidesAnUploadThatNobodyElseSaw(t *testing.T) {
	testenv.Long(t)
	uploads := map[string]func(*testbed) (undo func() error){
		"within one host": func(b *testbed) func() error {
			r := b.request()
			r.Host, r.Once = cluster.HostName(0), true
			ip, _, _ := net.SplitHostPort(b.Config.Hosts[0].Address)
			target := must(net.Listen("tcp", net.JoinHostPort(ip, fmt.Sprint(allowedPort))))
			defer target.Close()
			near, _ := b.connect(b.open(r), target)
			must(near.Write(noise(fitsInSocket)))
			b.check(near.Close())
			return func() error { return nil }
		},
		"to a paused agent": func(b *testbed) func() error {
			entrance := b.openOnce()
			resume := b.pause(0)
			near := must(net.Dial("tcp", entrance.Address))
			must(near.Write([]byte("hello")))
			b.check(near.Close())
			return resume
		},
	}
	for name, upload := range uploads {
		for _, kinds := range [][]fault.Kind{
			{fault.WipeAgent}, {fault.RewindAgent}, {fault.RebootHost, fault.WipeAgent}, {fault.RebootHost, fault.RewindAgent},
		} {
			t.Run(fmt.Sprint(name, kinds), func(t *testing.T) {
				t.Parallel()
				b := newTestbed(t)
				entrance := b.openOnce()
				target := b.listen(allowedPort)
				near, far := b.connect(entrance, target)
				b.finishWell(entrance, near, far)
				target.Close()
				b.awaitCheckpoint()
				b.check(b.KeepAgentDisk(0))
				undo := []func() error{must(b.Inject(b.ctx, fault.KillCoordinators, 0))}
				undo = append(undo, upload(b))
				for _, kind := range kinds {
					undo = append(undo, must(b.Inject(b.ctx, kind, 0)))
				}
				for _, restart := range slices.Backward(undo) {
					b.check(restart())
				}
				b.check(b.AwaitLeases(b.ctx))
				b.sealEntrance()
				b.expectEnd(unwitnessedLoss...)
			})
		}
	}
}

func TestAFailedDialSparesAPooledConnectionThatNobodyWaitsFor(t *testing.T) {
	b := newPoolbed(t, 0)
	reading, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ab")))
	must(io.ReadFull(reading, make([]byte, 1)))
	parked, far := b.dial(2, b.coflow)
	must(parked.Write([]byte("ab")))
	b.order(tunnel.OpPark, 2, client.Coflow{})
	must(io.ReadFull(far, make([]byte, 1)))
	b.dial(3, b.coflow) // Its answer shows that the agent has read the park.

	must(b.Inject(b.ctx, fault.KillAgent, 1))
	b.next(tunnel.Broken, 3, tunnel.PeerUnreachable)
	time.Sleep(500 * time.Millisecond)
	b.order(tunnel.OpMove, 2, b.coflow)
	b.next(tunnel.Broken, 2, tunnel.PeerUnreachable)
	must(io.ReadFull(reading, make([]byte, 1)))
	if e := b.next(tunnel.Broken, 1, tunnel.PeerUnreachable); !strings.Contains(e.Message, "cannot be reached") {
		t.Errorf("the dead agent was found only by a time-out: %s", e.Message)
	}
}

func TestOneCallersWordExcusesNoLossOfAnotherWhoSharesItsName(t *testing.T) {
	testenv.Long(t)
	for _, speaks := range []bool{false, true} {
		t.Run(fmt.Sprint("the other speaks=", speaks), func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			for i, host := range []string{"h0", "h1"} {
				b.coflow = must(b.job.Register(b.ctx, client.Registration{Name: "shared", Entrances: []string{host}, Caller: uint64(1 + i), IdleTimeout: 15 * time.Second}))
			}
			b.loseUpload()
			must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true, Caller: 2, AcceptBroken: true}))
			b.suffer(mishap{outage: true}, func() {})
			if !speaks {
				b.expectFailure("shares its name")
				return
			}
			b.check(b.AwaitLeases(b.ctx))
			b.expectStaysActive()
			must(b.job.SealAndWait(b.ctx, b.coflow.ID, client.Seal{Tunnels: true, Caller: 1, AcceptBroken: true}))
		})
	}
}

// The ticket is in use, and both hosts reboot unheard, before the registration has committed.
func TestARebootWhileARegistrationCommitsHidesNoLostUpload(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	for !must(b.job.Register(b.ctx, client.Registration{Provisional: true})).Provisional { // until its home has a quota
	}
	must(b.Inject(b.ctx, fault.SlowDisk, 0))
	heal := []func() error{must(b.Inject(b.ctx, fault.CutAgent, 0)), must(b.Inject(b.ctx, fault.CutAgent, 1))}
	time.Sleep(200 * time.Millisecond) // The processes hear of that.
	b.coflow = must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}, Provisional: true}))
	b.check(syscall.Kill(b.MemberPID(0), syscall.SIGSTOP))
	b.abandonUpload()
	b.suffer(mishap{near: fault.RebootHost, far: fault.RebootHost}, func() {})
	b.check(syscall.Kill(b.MemberPID(0), syscall.SIGCONT))
	b.check(errors.Join(heal[0](), heal[1](), b.AwaitLeases(b.ctx)))
	b.sealEntrance()
	b.expectEnd(unwitnessedLoss...)
}

// A leader of the earlier life has heard h0, so h0 takes connections although none of this life has.
func TestTheFirstLeaderOfANewLifeVouchesForNoHostOfTheLast(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	b.check(b.AwaitLeases(b.ctx))
	heal := must(b.Inject(b.ctx, fault.CutAgent, 0))
	time.Sleep(3 * time.Second) // The lease runs out, and the member leaves its note that it has been part of a cluster.
	b.check(must(b.Inject(b.ctx, fault.WipeMember, 0))())
	b.coflow = must(b.Client(cluster.DefaultTenant, 1).Register(b.ctx, client.Registration{Entrances: []string{"h1"}}))
	entrance, err := tunnel.Open(b.ctx, b.api(), b.request())
	for ; err != nil && b.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) { // The old lease may last a little longer.
		entrance, err = tunnel.Open(b.ctx, b.api(), b.request())
	}
	defer must(entrance, err).Close()
	resume := b.pause(0)
	near := must(net.Dial("tcp", entrance.Address))
	must(near.Write([]byte("hello")))
	b.check(near.Close())
	reboot, wipe := must(b.Inject(b.ctx, fault.RebootHost, 0)), must(b.Inject(b.ctx, fault.WipeAgent, 0))
	b.check(errors.Join(resume(), heal(), wipe(), reboot(), b.AwaitLeases(b.ctx)))
	b.sealEntrance()
	b.expectEnd(unwitnessed...)
}

// A job may forget that its seal must say Tunnels, or may share its coflow's name with one that has only streams.
func TestASealOfFlowsAloneHidesNoLostConnection(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		use  func(*testbed)
		want client.State
	}{
		"it has broken": {func(b *testbed) {
			_, far := b.connect(b.openOnce(), b.listen(allowedPort))
			b.check(far.SetLinger(0))
			b.check(far.Close())
		}, client.Failed},
		"it has lost a byte": {(*testbed).loseUpload, client.Failed},
		"it has ended well": {func(b *testbed) {
			entrance := b.openOnce()
			near, far := b.connect(entrance, b.listen(allowedPort))
			b.finishWell(entrance, near, far)
		}, allRead},
		"its port was never used": {func(b *testbed) { b.open(b.request()) }, allRead},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			c.use(b)
			if ended, err := b.job.SealAndWait(b.ctx, b.coflow.ID, client.Seal{}); cluster.Judged(ended) != c.want {
				t.Errorf("the coflow is %v (%v), want %v", ended.State, err, c.want)
			}
		})
	}
}

// K61. No leader hears of the upload before the seal, and its server reads one byte.
func TestASealOfFlowsAloneHidesNoConnection(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	entrance := b.openOnce()
	mendNear, mendFar := must(b.Inject(b.ctx, fault.CutAgent, 0)), must(b.Inject(b.ctx, fault.CutAgent, 1))
	b.check(must(b.Inject(b.ctx, fault.KillCoordinators, 0))()) // The next leader knows only what was committed.
	near, far := b.connect(entrance, b.listen(allowedPort))
	must(near.Write(noise(fitsInSocket)))
	b.check(near.Close())
	must(io.ReadFull(far, make([]byte, 1)))
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{}))
	b.check(errors.Join(far.Close(), mendNear(), mendFar()))
	b.expectEnd(allRead, client.Failed)
}

// newTestbedFrom has three hosts, and a job on h2 that has made a registration.
func newTestbedFrom(t *testing.T, r client.Registration) *testbed {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Hosts: 3, Members: 1, Capacity: capacity, Faulty: true, Edit: func(c *config.Cluster) {
		c.TunnelPorts = config.Ports{{First: allowedPort, Last: allowedPort}}
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	job := c.Client(cluster.DefaultTenant, 2)
	return &testbed{t, c, ctx, job, must(job.Register(ctx, r))}
}

// cutOffTheUpload keeps h0 and h1 from the coordinators.
func (b *testbed) cutOffTheUpload() {
	must(b.Inject(b.ctx, fault.CutAgent, 0))
	must(b.Inject(b.ctx, fault.CutAgent, 1))
	time.Sleep(200 * time.Millisecond) // The processes hear of that.
}

// K61. The registration names only h2, and the upload is from h0.
func TestASealOfFlowsAloneHidesNoConnectionOfAnUnlistedEntrance(t *testing.T) {
	testenv.Long(t)
	b := newTestbedFrom(t, client.Registration{Entrances: []string{"h2"}})
	b.cutOffTheUpload()
	b.abandonUpload()
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{}))
	b.expectEnd(allRead)
}

// K61.
func TestASealThatNamesItsHostsHidesNoConnectionOfAnyOther(t *testing.T) {
	t.Parallel()
	for name, anywhere := range map[string]bool{"a ticket for h2": false, "a ticket for any host": true} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedFrom(t, client.Registration{Entrances: []string{"h2"}, AnyEntrance: anywhere})
			b.cutOffTheUpload()
			b.abandonUpload()
			must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true, Hosts: []string{"h2"}}))
			b.expectEnd(allRead)
		})
	}
}

// K61. The leader hears only the exit, whose server refuses the connection.
func TestAnExitTellsOfARefusalThatItsEntranceCannot(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	must(b.Inject(b.ctx, fault.CutAgent, 0))
	entrance := b.openOnce()
	if near, err := net.Dial("tcp", entrance.Address); err == nil { // The reset can overtake the dial's return.
		defer near.Close()
		_, _ = near.Write([]byte("ab"))
	}
	b.expect(entrance, tunnel.Accepted, "")
	b.expect(entrance, tunnel.Broken, tunnel.TargetFailed)
	// The flow never comes, so the coflow waits for the exit's report.
	if ended, err := b.job.SealAndWait(b.ctx, b.coflow.ID, client.FirstFlows(1)); ended.State != client.Failed || !strings.Contains(ended.Reason, "refused") {
		t.Errorf("the coflow is %v (%v)", ended.State, err)
	}
}

// The coflow is registered as a block does that, and sealed by a job of streams that shares its name.
func TestASealOfFlowsAloneWaitsForARegisteredEntrance(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]client.State{"the server reads": allRead, "the server closes": client.Failed} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			near, far := b.connect(b.openOnce(), b.listen(allowedPort))
			must(near.Write([]byte("ab")))
			b.check(near.Close())
			must(io.ReadFull(far, make([]byte, 1)))
			must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{}))
			b.expectStaysActive()
			if want == allRead {
				must(io.ReadAll(far))
			}
			b.check(far.Close())
			if ended, err := b.job.SealAndWait(b.ctx, b.coflow.ID, client.Seal{}); cluster.Judged(ended) != want {
				t.Errorf("the coflow is %v (%v), want %v", ended.State, err, want)
			}
		})
	}
}

// awaitCheckpoint returns once the log has the two bytes that connect sends. A leader shows no count before then.
func (b *testbed) awaitCheckpoint() {
	b.Helper()
	b.await("a checkpoint had the connection", func() bool { return must(b.job.Get(b.ctx, b.coflow.ID)).Service >= 2 })
}
