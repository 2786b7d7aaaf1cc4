package inplace_test

import (
	"fmt"
	"io"
	"net"
	"testing"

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

func (d doomedPair) expectComplete() {
	d.Helper()
	d.expectEnd(d.coflow, client.Complete, "")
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
			d.expectComplete()
		},
		"it has not closed": func(d doomedPair) {
			d.remove(d.doomed)
			d.check(d.left.Close())
			d.expectComplete()
		},
		"it has read the last bytes": func(d doomedPair) {
			d.mute()
			d.transfer(d.left, d.lost, 5)
			d.remove(d.doomed)
			d.seal(d.coflow)
			d.expectActive(d.coflow) // Its peer may write more.
			d.check(d.left.Close())
			d.expectComplete()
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
