package tunnel_test

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// N62, A18, A112 and U20. Only the word completes a coflow of connections, and no restart takes that away.
func TestARestartChangesNoEndingOfACoflowThatItHasNotTouched(t *testing.T) {
	t.Parallel()
	for _, kind := range []fault.Kind{fault.RestartAgent, fault.KillAgent, fault.WipeAgent, fault.RebootHost} {
		for _, outage := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, " and a new leader=", outage), func(t *testing.T) {
				t.Parallel()
				b := newTestbed(t)
				h0, h1 := []string{"h0"}, []string{"h1"}
				streams := must(b.job.Register(b.ctx, client.Registration{}))
				cases := []struct {
					cf       client.Coflow
					seal     client.Seal
					want     client.State
					succeeds bool
				}{
					{b.register(), client.Seal{Tunnels: true}, allRead, false},
					{b.register(), client.Seal{Tunnels: true, Hosts: h0}, allRead, false},
					{b.register(), client.Seal{Tunnels: true, Hosts: h1}, allRead, false},
					{b.register(), client.Seal{Tunnels: true, AcceptBroken: true}, allRead, true},
					{b.register(), client.Seal{Tunnels: true, Received: true}, client.Complete, true},
					{b.register(), client.Seal{}, allRead, false},
					{streams, client.Seal{}, client.Complete, true},
				}
				b.suffer(mishap{near: kind}, func() {})
				b.check(b.AwaitLeases(b.ctx))
				younger := b.register()
				b.suffer(mishap{outage: outage}, func() {})
				for _, c := range cases {
					if got, err := b.job.SealAndWait(b.ctx, c.cf.ID, c.seal); cluster.Judged(got) != c.want || (err == nil) != c.succeeds {
						t.Errorf("the seal %+v gave %v and %v, want %v", c.seal, got.State, err, c.want)
					}
				}
				b.expectAllRead(younger)
			})
		}
	}
}

// A88
func TestATicketOpensATunnelOnAHostThatHasLostEverythingAndHearsNoLeader(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	speak := must(b.Inject(b.ctx, fault.MuteAgent, 0))
	boot := must(b.Inject(b.ctx, fault.RebootHost, 0))
	b.check(must(b.Inject(b.ctx, fault.WipeAgent, 0))())
	b.check(boot())
	b.coflow = b.register()
	entrance := b.openOnce()
	near, far := b.connect(entrance, b.listen(allowedPort))
	b.finishWell(entrance, near, far)
	b.check(speak())
	b.sealWithWord(b.coflow)
}

// T105. While no leader runs, an agent of which none ever hears loses an upload. Then the disk of its predecessor returns.
func TestAnOldDiskHidesNoUploadOfAnAgentInBetween(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	endOutage := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	startOther := must(b.Inject(b.ctx, fault.RestartAgent, 0))
	b.check(errors.Join(b.KeepAgentDisk(0), startOther()))

	r := b.request()
	r.Host, r.Once = cluster.HostName(0), true
	ip, _, _ := net.SplitHostPort(b.Config.Hosts[0].Address)
	target := must(net.Listen("tcp", net.JoinHostPort(ip, fmt.Sprint(allowedPort))))
	defer target.Close()
	near, far := b.connect(b.open(r), target)
	must(near.Write(noise(fitsInSocket)))
	b.check(near.Close())

	startFirst := must(b.Inject(b.ctx, fault.RewindAgent, 0))
	b.check(errors.Join(agent.ForgetMemory(b.Layout.Host("h0")), startFirst(), endOutage(), b.AwaitLeases(b.ctx)))
	b.sealEntrance()
	b.expectEnd(unwitnessed...)
	b.expectReset("the server", far)
}

// D121. A log that has lost its end makes a failed coflow active again.
func TestARecoveryCompletesNoCoflowThatHadFailed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	lenient := b.register()
	b.check(b.KeepDisk(0))
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	must(near.Write([]byte("never read")))
	b.check(near.Close())
	must(far.Read(make([]byte, 1)))
	b.check(far.Close())
	b.expectLoss()
	time.Sleep(time.Second) // The agents hear of the end.
	start := must(b.Inject(b.ctx, fault.RewindMember, 0))
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(b.Layout.Coordinator("c0"), config.FileName)}))
	must(coordinator.Refound(b.ctx, node, nil))
	b.check(start())
	b.check(b.AwaitLeases(b.ctx))
	b.sealEntrance()
	b.expectEnd(unwitnessedLoss...)
	must(b.job.SealAndWait(b.ctx, lenient.ID, client.Seal{Tunnels: true, AcceptBroken: true}))
	b.sealWithWord(b.register())
}
