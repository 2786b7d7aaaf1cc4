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
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// E2
func TestNoClaimHoldsIfEitherHostEncryptsPayload(t *testing.T) {
	t.Parallel()
	for host := range 2 {
		t.Run(fmt.Sprint("on host ", host), func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			earlier := b.claim(b.connect(0, 1), b.register())
			b.transfer(earlier.client, earlier.server, coflow.KB)

			settings := b.encrypt(host, true)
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
			b.expectEndedForEncryption(earlier)

			doctors := must(b.network.Dial(b.ctx, 0, netip.AddrPortFrom(b.network.Addr(1), settings.InPlace.Probe()).String()))
			defer doctors.Close()
			b.check(claim(pair{client: doctors.(*net.TCPConn), to: 1}))
		})
	}
}

// EB4. That host's kernel lets go of the connection, so only the other host can end it.
func TestAClaimEndsIfAHostTradesInPlaceForEncryption(t *testing.T) {
	t.Parallel()
	for host := range 2 {
		t.Run(fmt.Sprint("on host ", host), func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			earlier := b.claim(b.connect(0, 1), b.register())
			b.transfer(earlier.client, earlier.server, coflow.KB)
			b.encrypt(host, false)
			b.expectEndedForEncryption(earlier)
		})
	}
}

// QC2
func TestABlocksConnectionEndsIfItsOwnHostTradesInPlaceForEncryption(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		k := start()
		server := k.sendHalf()
		b.encrypt(0, false)
		server.SetDeadline(time.Now().Add(time.Minute))
		k.expectReset(server)
	})
}

func TestAClaimEndsIfBothHostsTradeInPlaceForEncryption(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.expectEndedWhenBothHostsTrade(b.claim(b.connect(0, 1), b.register()))
}

func TestAPodsClaimEndsIfBothHostsTradeInPlaceForEncryption(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, cluster.Options{Hosts: 2})
	near, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	earlier := b.between(near, far)
	b.check(near.api.Claim(b.ctx, byAddresses(earlier, b.register())))
	b.expectEndedWhenBothHostsTrade(earlier)
}

func (b *testbed) expectEndedWhenBothHostsTrade(earlier pair) {
	b.transfer(earlier.client, earlier.server, coflow.KB)
	b.inject(fault.PauseAgent, 1)
	b.encrypt(0, false)
	b.encrypt(1, false)
	earlier.client.Write([]byte("secret"))
	if _, err := io.ReadFull(earlier.server, make([]byte, 6)); err == nil {
		b.Error("the connection still carries clear text")
	}
}

// encrypt restarts a host's agent with encrypt_payload.
func (b *testbed) encrypt(host int, keepInPlace bool) *config.Cluster {
	restart := b.inject(fault.KillAgent, host)
	defer restart()
	return b.setEncryption(host, keepInPlace)
}

// setEncryption is for the host's next agent.
func (b *testbed) setEncryption(host int, keepInPlace bool) *config.Cluster {
	path := filepath.Join(b.Layout.Host(cluster.HostName(host)), config.FileName)
	settings := must(config.Read(path))
	settings.EncryptPayload = true
	if !keepInPlace {
		settings.InPlace.Interfaces, settings.InPlace.Pods = nil, ""
	}
	b.check(settings.Write(path))
	return settings
}

func (b *testbed) expectEndedForEncryption(p pair) {
	b.Helper()
	p.client.SetDeadline(time.Now().Add(time.Minute))
	if _, err := io.Copy(io.Discard, p.client); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.ECONNABORTED) {
		b.Errorf("a connection that was claimed before the setting got %v, want a reset", err)
	}
}
