package inplace_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/audit"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/ops/doctor"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// promised is the most that a port may carry. The kernel's counters include the agents' own messages.
const promised = 1.05

func TestBothDirectionsAreScheduledAndCounted(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	for host := range 2 {
		b.run(host, "ip", "address", "add", fmt.Sprintf("fd00::%d/64", host+1), "dev", netns.Interface, "nodad")
	}
	for _, server := range []netip.Addr{b.network.Addr(1), netip.MustParseAddr("fd00::2")} {
		const size = 3 * coflow.MB
		p := b.dial(0, 1, netip.AddrPortFrom(server, serverPort), b.servers[1])
		// A warm connection has wide windows, which the claim must take back.
		b.transfer(p.client, p.server, 4*size)
		b.transfer(p.server, p.client, 4*size)
		cf := b.register()
		b.claim(p, cf)
		for _, took := range []time.Duration{b.transfer(p.client, p.server, size), b.transfer(p.server, p.client, size)} {
			if least := (promised * capacity).Time(size); took < least {
				t.Errorf("a transfer with %v took %v, want at least %v", server, took, least)
			}
		}
		b.expectRelayed("0")
		p.close()
		if got := b.complete(cf); got != 2*size {
			t.Errorf("the coflow with %v counts %d bytes, want %d", server, got, 2*size)
		}
	}
}

// Host 0 sends to two hosts and receives from both, so neither of its ports is protected by the far gates alone.
func TestBothPortsKeepTheirCapacity(t *testing.T) {
	testenv.Long(t)
	dir := t.TempDir()
	b := newTestbed(t, cluster.Options{Hosts: 3, Record: dir})
	began := clock.Now()
	var streams []*stream
	for _, ends := range [][2]int{{0, 1}, {2, 0}, {1, 0}, {0, 2}} {
		p := b.claim(b.connect(ends[0], ends[1]), b.register())
		streams = append(streams, flood(p.client, p.server), flood(p.server, p.client))
	}
	b.expectLoadsUnder(promised)
	watching, stop := context.WithTimeout(b.ctx, 3*time.Second)
	defer stop()
	t.Logf("the busiest 100 ms on any link: %.3f", must(b.network.Peak(watching, 100*time.Millisecond))/capacity)
	b.await(100*coflow.KB, streams...)

	mend := b.inject(fault.KillCoordinators, 0)
	time.Sleep(coflow.DefaultSettings().Lease + 200*time.Millisecond)
	b.expectLoadsUnder(0.55)
	b.await(10*coflow.KB, streams...)
	mend()
	b.finish(streams...)

	b.check(b.Close())
	s := coflow.DefaultSettings()
	b.check(record.Run{
		Kind: record.Emulated, Policy: s.Policy.String(), Hosts: 3, Scale: s.Scale, Capacity: capacity, Slice: s.Slice, Lease: s.Lease,
		Skew: record.Unsynchronised, Start: began, End: clock.Now(),
	}.Save(dir))
	b.check(new(record.History).Save(dir, "run"))
	findings := must(audit.Dir(dir))
	for _, promise := range []string{"port_capacity", "floor"} {
		v := findings.Promises[promise]
		t.Logf("%s: %+v", promise, v)
		if !v.Held || v.Checked == 0 {
			t.Errorf("%s did not hold, or was not checked", promise)
		}
	}
}

func TestACoflowWaitsForItsProgramsToRead(t *testing.T) {
	const size = 20 * coflow.KB // The reader's kernel acknowledges this much by itself.
	b := newTestbed(t, cluster.Options{Hosts: 2})
	send := func(from *net.TCPConn) {
		must(from.Write(make([]byte, size)))
		from.CloseWrite()
	}

	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	send(p.client)
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	b.seal(cf)
	b.expectActive(cf)
	must(io.ReadAll(p.server))
	p.server.Close()
	b.complete(cf)

	cf = b.register()
	p = b.claim(b.connect(0, 1), cf)
	must(p.server.Write(make([]byte, size)))
	b.awaitAnswer(p)
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	b.seal(cf)
	b.expectActive(cf)
	must(io.ReadFull(p.client, make([]byte, size)))
	b.complete(cf)

	// After both FINs no lookup finds the socket.
	cf = b.register()
	p = b.claim(b.connect(0, 1), cf)
	p.client.CloseWrite()
	must(io.ReadAll(p.server))
	send(p.server)
	b.seal(cf)
	b.expectActive(cf)
	must(io.ReadAll(p.client))
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	if got := b.complete(cf); got != size {
		t.Errorf("the coflow counts %d bytes, want %d", got, size)
	}
}

func TestAConnectionPassesFromCoflowToCoflow(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.connect(0, 1)
	var coflows []client.Coflow
	for stage := range coflow.Bytes(4) {
		coflows = append(coflows, b.register())
		b.claim(p, coflows[stage])
		b.claim(p, coflows[stage]) // A repeated claim changes nothing.
		b.transfer(p.client, p.server, 100)
		b.transfer(p.server, p.client, stage*coflow.MB)
	}
	b.seal(coflows[3])
	b.expectActive(coflows[3])
	b.check(b.caller(0).Release(b.ctx, p.claimFor(coflows[3])))
	for stage, cf := range coflows {
		if got, want := b.complete(cf), 100+coflow.Bytes(stage)*coflow.MB; got != want {
			t.Errorf("coflow %d counts %d bytes, want %d", stage, got, want)
		}
	}
	b.inject(fault.PauseAgent, 0)
	b.inject(fault.PauseAgent, 1)
	b.expectUnscheduled(p)
}

// expectUnscheduled moves more than the floor would in the time that a test has.
func (b *testbed) expectUnscheduled(p pair) {
	b.Helper()
	b.transfer(p.client, p.server, 100*coflow.MB)
	b.transfer(p.server, p.client, 100*coflow.MB)
}

func TestAnAbsentAgentBreaksNothing(t *testing.T) {
	testenv.Long(t)
	for name, hosts := range map[string][]int{"client's": {0}, "server's": {1}, "both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			var streams []*stream
			var pairs []pair
			for range 2 {
				p := b.claim(b.connect(0, 1), cf)
				pairs = append(pairs, p)
				streams = append(streams, flood(p.client, p.server), flood(p.server, p.client))
			}
			b.await(20*coflow.KB, streams...)
			b.seal(cf)
			var restarts []func()
			for _, host := range hosts {
				restarts = append(restarts, b.inject(fault.KillAgent, host))
			}
			b.await(200*coflow.KB, streams...) // Probes alone would not move that much.
			b.expectLoadsUnder(2 * floorOfFlow * withSignals)
			for _, restart := range restarts {
				restart()
			}
			b.check(b.AwaitLeases(b.ctx))
			counted := func() coflow.Bytes { return coflow.Bytes(must(b.job.Get(b.ctx, cf.ID)).Service) }
			for before := counted(); counted() < before+coflow.MB; {
				time.Sleep(20 * time.Millisecond)
			}
			b.expectLoadsUnder(promised)
			b.expectActive(cf)
			b.finish(streams...)
			for _, p := range pairs {
				p.close()
			}
			b.complete(cf)
		})
	}
}

// Host 0's agent is gone, and its connections run at the floor. Host 2 would fill host 1's ports by itself.
func TestTheFloorCountsAgainstTheOtherHostsPorts(t *testing.T) {
	testenv.Long(t)
	settings := coflow.DefaultSettings()
	settings.Slice = 0.25
	for _, kind := range []fault.Kind{fault.KillAgent, fault.PauseAgent} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 3, Settings: settings})
			older := b.register()
			newer := b.register()
			lame := b.claim(b.connect(0, 1), older)
			well := b.claim(b.connect(2, 1), newer)
			others := []*stream{flood(well.client, well.server), flood(well.server, well.client)}
			b.await(25*coflow.MB, others...) // The other coflow falls a queue, so that the floor is served first.
			up := flood(lame.client, lame.server)
			down := flood(lame.server, lame.client)
			b.await(100*coflow.KB, up, down)
			mend := b.inject(kind, 0)
			b.await(500*coflow.KB, up)
			b.expectLoadsUnder(promised)
			mend()
			b.await(coflow.MB, up, down)
			b.finish(append(others, up, down)...)
		})
	}
}

// One unit of the window stays open at the limit, and a program that writes less could use it on every round trip.
func TestSmallWritesDoNotOutrunTheGate(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) { c.Hosts[1].Capacity = config.Rate(coflow.Mbps) }})
	p := b.claim(b.connect(0, 1), b.register())
	b.inject(fault.PauseAgent, 1) // Its kernel gives credit for 100 ms of that slow port, and then for the floor.
	go io.Copy(p.server, p.server)
	p.client.SetDeadline(time.Now().Add(time.Second))
	message := make([]byte, 120)
	sent := 0
	for {
		p.client.Write(message)
		n, err := io.ReadFull(p.client, message)
		sent += n
		if err != nil {
			break
		}
	}
	if sent > 64<<10 {
		t.Errorf("%d bytes went out with no credit", sent)
	}
}

func TestCancellingResetsTheConnection(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(b.job.Cancel(b.ctx, cf.ID, "test"))
	b.expectReset(p)
}

// D126
func TestRemovingItsTenantResetsTheConnection(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2, Tenants: []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1}, {Name: otherTenant, Weight: 1}}})
	p := b.claim(b.connect(0, 1), client.Coflow{Ticket: must(b.Client(otherTenant, 0).StandingTicket(b.ctx))})
	must(b.Admin.Admin().RemoveTenant(b.ctx, &apiv1.RemoveTenantRequest{Name: otherTenant}))
	b.expectReset(p)
}

// D162
func TestAClaimWithANewTokenOutlastsTheOldOne(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	old := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	holder := must(client.New(client.Config{Coordinators: b.Config.APIAddresses(), Token: old.Token, CA: b.Secrets.Authority.PEM()}))
	defer holder.Close()
	former := client.Coflow{Ticket: must(holder.StandingTicket(b.ctx))}
	kept, lost := b.claim(b.connect(0, 1), former), b.claim(b.connect(0, 1), former)
	b.claim(kept, client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))})
	must(b.Admin.Admin().RevokeToken(b.ctx, &apiv1.RevokeTokenRequest{Id: old.Id}))
	b.expectReset(lost)
	b.transfer(kept.client, kept.server, 10_000)
}

func (b *testbed) expectReset(p pair) {
	b.Helper()
	for _, end := range []net.Conn{p.client, p.server} {
		_, err := io.ReadAll(end)
		if !errors.Is(err, syscall.ECONNRESET) {
			b.Errorf("an end read to %v, want a reset", err)
		}
	}
}

func TestAResetInMidTransferFailsItsCoflow(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.await(coflow.MB, flood(p.server, p.client))
	p.client.SetLinger(0)
	p.client.Close()
	b.expectFailure(cf, "in place")
	b.expectNothingLeft()
}

func TestARefusedClaimClosesTheEarlierOne(t *testing.T) {
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.connect(0, 1)
	over := b.register()
	b.check(b.caller(0).Release(b.ctx, b.claim(p, over).claimFor(over)))
	b.complete(over)
	lost := p.claimFor(b.register())
	lost.Host = "10.255.255.1"
	for code, refused := range map[tunnel.Code]tunnel.Claim{
		tunnel.CoflowClosed: p.claimFor(over),
		tunnel.BadToken:     p.claimFor(client.Coflow{Ticket: "forged"}),
		tunnel.UnknownHost:  lost,
	} {
		cf := b.register()
		b.claim(p, cf)
		b.transfer(p.client, p.server, coflow.KB)
		if code == tunnel.CoflowClosed {
			b.awaitEndHeard(over)
		}
		b.expectRefusal(b.caller(0).Claim(b.ctx, refused), code, "")
		b.seal(cf)
		if state := b.stateWithin(cf, 20*time.Second); state != allRead {
			t.Fatalf("after %s the earlier coflow is %v", code, state)
		}
	}
}

// D175
func TestAPoolsRefusedClaimClosesTheEarlierOne(t *testing.T) {
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	claim := b.claim(b.connect(0, 1), cf).claimFor(cf)
	request := must(http.NewRequestWithContext(b.ctx, http.MethodPost, "http://"+b.caller(0).API+"/v1/pool", nil))
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {tunnel.PoolProtocol}}
	pool := must(b.caller(0).HTTP.Do(request)).Body.(io.ReadWriteCloser)
	defer pool.Close()
	b.check(json.NewEncoder(pool).Encode(tunnel.Order{Op: tunnel.OpClaim, ID: 1, Ticket: "forged", Local: claim.Local, Remote: claim.Remote}))
	var answer tunnel.Event
	b.check(json.NewDecoder(pool).Decode(&answer))
	b.seal(cf)
	if state := b.stateWithin(cf, 20*time.Second); answer.Code != tunnel.BadToken || state != allRead {
		t.Errorf("after %+v the earlier coflow is %v", answer, state)
	}
}

func TestAPoolReleasesManyClaimsAtOnce(t *testing.T) {
	movesLittle(t)
	const count = 20
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	pool := must(b.caller(0).OpenPool(b.ctx))
	defer pool.Close()
	var releases []tunnel.Order
	for id := range uint64(count) {
		p := b.claim(b.connect(0, 1), cf)
		b.transfer(p.client, p.server, coflow.KB)
		releases = append(releases, tunnel.Order{Op: tunnel.OpRelease, ID: id + 1, Local: p.claimFor(cf).Local, Remote: p.claimFor(cf).Remote})
	}
	for _, order := range releases {
		go pool.Send(order)
	}
	for answered := map[uint64]bool{}; len(answered) < count; {
		answer := must(pool.Next())
		if answer.Kind != tunnel.Released || answered[answer.ID] {
			t.Fatalf("got %+v after %v", answer, answered)
		}
		answered[answer.ID] = true
	}
	if got := b.complete(cf); got != count*coflow.KB {
		t.Errorf("the coflow counts %d bytes", got)
	}
}

func TestAClaimMayBeRepeatedAfterItsSeal(t *testing.T) {
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.seal(cf)
	for probe := b.connect(0, 1); b.caller(0).Claim(b.ctx, probe.claimFor(cf)) == nil; { // The agent has yet to hear of the seal.
		b.check(b.caller(0).Release(b.ctx, probe.claimFor(cf)))
	}
	b.claim(p, cf)
	b.transfer(p.client, p.server, coflow.KB)
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	if got := b.complete(cf); got != coflow.KB {
		t.Errorf("the coflow counts %d bytes", got)
	}
}

func TestWhatMayNotBeClaimed(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	claim := func(c tunnel.Claim) error { return b.caller(0).Claim(b.ctx, c) }
	p := b.connect(0, 1)

	b.expectRefusal(claim(p.claimFor(client.Coflow{Ticket: "forged"})), tunnel.BadToken, "")
	unlisted := b.dial(0, 1, netip.AddrPortFrom(b.network.Addr(1), 9090), b.listen(1, 9090))
	b.expectRefusal(claim(unlisted.claimFor(cf)), tunnel.PortNotAllowed, "tunnel_ports")
	b.expectRefusal(claim(b.connect(0, 0).claimFor(cf)), tunnel.SameHost, "")
	missing := p.claimFor(cf)
	missing.Remote = netip.AddrPortFrom(missing.Remote.Addr(), 1)
	b.expectRefusal(claim(missing), tunnel.ClientFailed, "connect first")

	b.expectUnscheduled(unlisted)
	b.complete(cf)
	b.awaitEndHeard(cf)
	b.expectRefusal(claim(p.claimFor(cf)), tunnel.CoflowClosed, "")

	// A dead agent is first one that does not answer, and known to be down from the next dial on, which may come at any
	// moment. A paused one stays the former.
	resume := b.inject(fault.PauseAgent, 1)
	b.expectRefusal(claim(p.claimFor(b.register())), tunnel.PeerUnreachable, "does not answer")
	b.expectUnscheduled(p)
	resume()
	b.expectNothingLeft()

	b.inject(fault.KillAgent, 1)
	err := claim(p.claimFor(b.register()))
	if refusal, refused := errors.AsType[*tunnel.Error](err); refused && refusal.Code == tunnel.PeerDown {
		b.expectRefusal(err, tunnel.PeerDown, "cannot be reached")
	} else {
		b.expectRefusal(err, tunnel.PeerUnreachable, "does not answer")
	}
	b.expectUnscheduled(p)
}

func TestAUserCanClaimAndReleaseOnlyItsOwn(t *testing.T) {
	testenv.Need(t, "curl", "setpriv")
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	for _, call := range []string{"claim", "release"} {
		body := must(json.Marshal(p.claimFor(b.register())))
		answer := b.run(0, "setpriv", "--reuid", "65534", "curl", "--silent", "--noproxy", "*", b.caller(0).API+"/v1/"+call, "--data", string(body))
		if !strings.Contains(answer, string(tunnel.WrongUser)) {
			t.Errorf("a stranger's %s was answered with %s", call, answer)
		}
	}
}

func (b *testbed) examine(host int) doctor.Finding {
	patient := doctor.Target{
		Host: cluster.HostName(host),
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return b.network.Dial(ctx, host, address)
		},
		Client: client.Config{
			Coordinators: b.Config.APIAddresses(),
			CA:           b.Secrets.Authority.PEM(),
			Token:        b.Secrets.TenantTokens[cluster.DefaultTenant],
			Agent:        b.Socket(host),
		},
	}
	findings := must(doctor.Examine(b.ctx, patient))
	return findings[slices.IndexFunc(findings, func(f doctor.Finding) bool { return f.Check == "in place" })]
}

func TestTheDoctorTellsAHeldConnectionFromAFreeOne(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	if f := b.examine(0); f.Verdict != doctor.OK {
		t.Errorf("of a sound host the doctor says %+v", f)
	}
	must(clamp.Remove(b.Config.InPlace.PinsOf(cluster.HostName(0))))
	if f := b.examine(0); f.Verdict != doctor.Failed {
		t.Errorf("of a host whose programs are detached the doctor says %+v", f)
	}
}

func TestAHostThatCannotLoadSaysWhyAndTakesTunnels(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.reconfigure(1, func(p *config.InPlace) { p.Interfaces = []string{"eth7"} })
	const reason = `there is no interface "eth7"`
	cf := b.register()
	b.expectRefusal(b.caller(0).Claim(b.ctx, b.connect(0, 1).claimFor(cf)), tunnel.NotInPlace, reason)
	b.expectRefusal(b.caller(1).Claim(b.ctx, b.connect(1, 0).claimFor(cf)), tunnel.NotInPlace, reason)
	if f := b.examine(1); f.Verdict != doctor.Failed || !strings.Contains(f.Detail, reason) || !strings.Contains(b.log(1), "eth7") {
		t.Errorf("the doctor says %+v, and the log:\n%s", f, b.log(1))
	}

	request := must(json.Marshal(tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: serverPort}))
	answer := must(b.caller(0).HTTP.Post("http://"+b.caller(0).API+"/v1/tunnel", "", strings.NewReader(string(request))))
	defer answer.Body.Close()
	var entrance tunnel.Event
	b.check(json.NewDecoder(answer.Body).Decode(&entrance))
	p := b.dial(0, 1, netip.AddrPortFrom(netip.MustParseAddr(entrance.Host), uint16(entrance.Port)), b.servers[1])
	b.transfer(p.server, p.client, coflow.MB)
}

func TestASecondAgentLeavesTheProgramsOfTheFirstAlone(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	pins := b.Config.InPlace.PinsOf(cluster.HostName(0))
	before := len(must(os.ReadDir(pins)))
	file := filepath.Join(b.Layout.Host(cluster.HostName(0)), config.FileName)
	turnedOff := must(config.Read(file))
	turnedOff.InPlace.Interfaces = nil
	b.check(os.WriteFile(file+".off", must(turnedOff.Text()), 0o600))
	var out strings.Builder
	if code := cli.Run(b.ctx, []string{"agent", "--config", file + ".off"}, nil, io.Discard, &out); code != 1 {
		t.Errorf("it exited %d: %s", code, &out)
	}
	if after, err := os.ReadDir(pins); len(after) != before {
		t.Errorf("%d of %d pins are left: %v", len(after), before, err)
	}
}

func TestRemovalLeavesConnectionsRunning(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	up := flood(p.client, p.server)
	down := flood(p.server, p.client)
	b.await(100*coflow.KB, up, down)
	b.reconfigure(1, func(p *config.InPlace) { p.Interfaces = nil })
	for !strings.Contains(b.log(0), "runs unscheduled") {
		b.await(10*coflow.KB, up)
	}
	b.inject(fault.KillAgent, 0)
	must(clamp.Remove(b.Config.InPlace.PinsOf(cluster.HostName(0))))
	b.await(100*coflow.MB, up, down)
	b.finish(up, down)
	for host := range 2 {
		if left := must(os.ReadDir(b.Config.InPlace.PinsOf(cluster.HostName(host)))); len(left) > 0 {
			t.Errorf("host %d still has %v", host, left)
		}
	}
}
