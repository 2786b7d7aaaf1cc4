package inplace_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// E2
func TestNoClaimHoldsIfEitherHostEncryptsPayload(t *testing.T) {
	for host := range 2 {
		t.Run(fmt.Sprint("on host ", host), func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			earlier := b.claim(b.connect(0, 1), b.register())
			b.transfer(earlier.client, earlier.server, coflow.KB)

			restart := b.inject(fault.KillAgent, host)
			path := filepath.Join(b.Layout.Host(cluster.HostName(host)), config.FileName)
			settings := must(config.Read(path))
			settings.EncryptPayload = true
			b.check(settings.Write(path))
			restart()

			cf := b.register()
			claim := func(p pair) (err error) {
				b.eventually("the agents are in touch", func() bool {
					err = b.caller(0).Claim(b.ctx, p.claimFor(cf))
					refusal, refused := errors.AsType[*tunnel.Error](err)
					return !refused || refusal.Code != tunnel.PeerDown
				})
				return err
			}
			b.expectRefusal(claim(b.connect(0, 1)), tunnel.NotInPlace, cluster.HostName(host)+", which has encrypt_payload")
			if t.Failed() {
				return
			}
			if _, err := io.Copy(io.Discard, earlier.client); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.ECONNABORTED) {
				t.Errorf("a connection that was claimed before the setting got %v, want a reset", err)
			}

			doctors := must(b.network.Dial(b.ctx, 0, netip.AddrPortFrom(b.network.Addr(1), settings.InPlace.Probe()).String()))
			defer doctors.Close()
			b.check(claim(pair{client: doctors.(*net.TCPConn), to: 1}))
		})
	}
}
