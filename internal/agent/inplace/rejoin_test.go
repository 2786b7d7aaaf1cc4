package inplace_test

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func (b *testbed) runCommand(args ...string) {
	b.Helper()
	var out strings.Builder
	if code := cli.Run(b.ctx, args, nil, io.Discard, &out); code != 0 {
		b.Fatalf("%s exited %d: %s", args[0], code, &out)
	}
}

// joinAnew removes one of two hosts, and brings it back under a new number.
func (b *testbed) joinAnew(host int, between func()) {
	name, token := cluster.HostName(host), filepath.Join(b.TempDir(), "token")
	restart := b.inject(fault.KillAgent, host)
	b.eventually("its peer misses it", func() bool { return b.metric(1-host, "in_place_connections_at_floor") != "0" })
	must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: name}))
	between()
	invitation := new(apiv1.InviteResponse)
	b.check(b.Admin.Call(b.ctx, apiv1.EnrolmentServiceInviteProcedure, &apiv1.InviteRequest{ValidFor: durationpb.New(time.Hour)}, invitation))
	b.check(os.WriteFile(token, []byte(invitation.Token), 0o600))
	self := b.Config.Hosts[host]
	b.runCommand("join", "--dir", b.Layout.Host(name), "--name", name, "--address", self.Address, "--capacity", self.Capacity.String(),
		"--ca", b.Layout.CA(), "--token-file", token, "--coordinators", b.Config.Coordinators[0].API)
	restart()
}

// OE4
func TestAnOpenConnectionIsScheduledAgainOnceItsServersHostHasJoinedAnew(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	p := b.connect(0, 1)
	b.transfer(p.client, p.server, coflow.MB)
	claims := b.metric(0, "in_place_unclaimed_total")
	b.joinAnew(1, func() {
		b.eventually("the connection is released", func() bool { return b.metric(0, "in_place_connections_at_floor") == "0" })
	})
	b.eventually("it is claimed again", func() bool { return b.metric(0, "in_place_unclaimed_total") != claims })
	b.eventually("the new host has the connection", func() bool { return b.metric(1, `port_flows{side="egress"}`) == "1" })
	b.transfer(p.client, p.server, coflow.MB)
	b.transfer(p.server, p.client, coflow.MB)
}

// A connection to the host's own address shows when the agent has taken the new host up.
func TestAnOpenConnectionToAnotherAddressOfAHostThatHasJoinedAnewIsScheduled(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "OE4", Symptom: "it still runs free", Parallel: true}) {
		return
	}
	b := newTestbed(t, intercepting(2))
	p, ordinary := b.dial(0, 1, b.addOtherAddress(1), b.servers[1]), b.connect(0, 1)
	b.transfer(p.client, p.server, coflow.MB)
	b.transfer(ordinary.client, ordinary.server, coflow.KB)
	b.joinAnew(1, func() {
		b.eventually("the connections are released", func() bool { return b.metric(0, "in_place_connections_at_floor") == "0" })
	})
	b.eventually("the new host has a connection", func() bool { return b.metric(1, `port_flows{side="egress"}`) != "0" })
	b.expectScheduled(ordinary)
	b.transfer(p.client, p.server, coflow.KB)
	if flows := b.metric(1, `port_flows{side="egress"}`); flows != "2" {
		t.Fatalf("the new host has %s of the two connections, so it still runs free", flows)
	}
	b.expectScheduled(p)
}

// OE9. No agent would ever grant it anything again.
func TestAClaimEndsOnceItsOtherHostIsRemoved(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	ours, theirs := b.claim(b.connect(0, 1), b.register()), b.claim(b.connect(1, 0), b.register())
	b.joinAnew(1, func() {})
	for _, end := range []*net.TCPConn{ours.client, theirs.server} {
		end.SetDeadline(time.Now().Add(time.Minute))
		if _, err := io.Copy(io.Discard, end); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %v, want a reset", err)
		}
	}
}

// OE5, OE6
func TestNoProgramsStayAtTheFormerPlaceOfThePins(t *testing.T) {
	movesLittle(t)
	for name, c := range map[string]struct{ staysOn, byCommand bool }{"moved": {staysOn: true}, "turned off": {}, "removed": {byCommand: true}} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 1})
			former, file := b.pins(0), filepath.Join(b.Layout.Host(cluster.HostName(0)), config.FileName)
			restart, settings := b.inject(fault.KillAgent, 0), must(config.Read(file))
			settings.InPlace.Pins = filepath.Join(settings.InPlace.Pins, "elsewhere")
			if !c.staysOn {
				settings.InPlace.Interfaces = nil
			}
			b.check(settings.Write(file))
			if c.byCommand {
				b.runCommand("in-place", "remove", "--config", file)
			} else {
				restart()
			}
			if left, _ := os.ReadDir(former); len(left) > 0 {
				t.Errorf("%d pins are left", len(left))
			}
		})
	}
}
