package inplace_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A doomedPair is a claimed connection with one end in a pod that is about to go.
type doomedPair struct {
	*podbed
	coflow     client.Coflow
	doomed     *pod
	lost, left *net.TCPConn
}

func forEachDoomedEnd(t *testing.T, test func(doomedPair)) {
	t.Parallel()
	for host, name := range []string{"the client's pod", "the server's pod"} {
		t.Run(name, func(t *testing.T) {
			testenv.Long(t)
			b := newPodbed(t, false, intercepting(2))
			pods := []*pod{b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")}
			p, cf := b.between(pods[0], pods[1]), b.register()
			b.check(pods[0].api.Claim(b.ctx, byAddresses(p, cf)))
			ends := []*net.TCPConn{p.client, p.server}
			b.transfer(ends[host], ends[1-host], 20*coflow.KB)
			test(doomedPair{b, cf, pods[host], ends[host], ends[1-host]})
		})
	}
}

// mute drops all that the doomed pod sends from now on.
func (d doomedPair) mute() {
	d.run(d.doomed.host, "nft", fmt.Sprint("add rule inet pods through ip saddr ", d.doomed.address, " drop"))
}

func (d doomedPair) expectToEnd(want client.State, words string) {
	d.Helper()
	d.expectEnd(d.coflow, want, words)
	d.expectNothingLeft()
	d.expectNoPodEscaped()
}

// T344
func TestAPodThatOwesAnAcknowledgementLeavesNoCoflowWaiting(t *testing.T) {
	movesLittle(t)
	for name, test := range map[string]func(doomedPair){
		"it has closed": func(d doomedPair) {
			d.check(d.lost.Close())
			must(io.ReadAll(d.left))
			d.remove(d.doomed)
			d.check(d.left.Close())
			d.expectToEnd(allRead, "")
		},
		"it has closed with no interface": func(d doomedPair) {
			d.run(d.doomed.host, "ip", "link", "del", d.doomed.device)
			d.check(d.lost.CloseWrite())
			d.check(os.Remove(d.doomed.file))
			d.check(d.left.SetReadDeadline(time.Now().Add(20 * time.Second)))
			d.expectToRead(d.left, "")
			d.check(d.left.Close())
			d.expectToEnd(allRead, "")
		},
		"it has died with no interface": func(d doomedPair) { // QC11
			d.run(d.doomed.host, "ip", "link", "del", d.doomed.device)
			testenv.KillWith(d.T, d.lost)
			d.check(os.Remove(d.doomed.file))
			d.check(d.left.SetReadDeadline(time.Now().Add(30 * time.Second)))
			if _, err := io.ReadAll(d.left); !errors.Is(err, syscall.ECONNRESET) {
				d.Fatal("its peer read to", err)
			}
			d.check(d.left.Close())
			d.expectToEnd(client.Unverified, "")
		},
		"it has not closed": func(d doomedPair) {
			d.remove(d.doomed)
			d.check(d.left.Close())
			d.expectToEnd(client.Unverified, "had ended its stream")
		},
		"it has read the last bytes": func(d doomedPair) {
			d.mute()
			d.transfer(d.left, d.lost, 5)
			d.remove(d.doomed)
			d.seal(d.coflow)
			d.expectActive(d.coflow) // Its peer may write more.
			d.check(d.left.Close())
			d.expectToEnd(client.Unverified, "had ended its stream")
		},
		"it has left some unread": func(d doomedPair) {
			must(d.left.Write([]byte("bytes")))
			must(d.lost.Read(make([]byte, 2)))
			d.check(d.lost.CloseWrite())
			must(io.ReadAll(d.left))
			d.mute()
			d.check(d.left.Close())
			d.seal(d.coflow)
			d.expectActive(d.coflow)
			d.remove(d.doomed)
			d.expectFailure(d.coflow, "3 bytes unread")
		},
	} {
		t.Run(name, func(t *testing.T) { forEachDoomedEnd(t, test) })
	}
}

// The old pod has lost its interface, and its namespace is removed late.
func TestAPodThatReusesAnAddressIsNotTakenForTheOldOne(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	old, server := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	b.run(0, "ip", "link", "set", old.device, "down")
	fresh := b.start(0, "172.16.0.1")
	p, cf := b.between(fresh, server), b.register()
	b.check(fresh.api.Claim(b.ctx, byAddresses(p, cf)))
	b.transfer(p.client, p.server, 20*coflow.KB)
	p.close()
	b.expectEnd(cf, allRead, "")
}
