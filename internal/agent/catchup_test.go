package agent

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// revise tells one agent of a revision in which h0 has that capacity.
func (b *testbed) revise(host int, signer *trust.Node, revision uint64, capacity coflow.Rate) {
	d := b.directory()
	d.Version.Revision = revision
	d.Settings = coflow.DefaultSettings()
	d.Hosts[0].Capacity = capacity
	d.Signature = must(signer.SignDirectory(d.Signed()))
	b.agents[host].control.Offer(d)
}

func TestAnAgentTakesTheNewestDirectoryThatACoordinatorHasSigned(t *testing.T) {
	b := newTestbed(t, 4)
	coordinator := b.trust.Coordinator("c")
	b.agents[0].Close()
	b.expect(os.RemoveAll(b.agents[0].statePath()), nil)
	b.revise(1, coordinator, 2, 200*coflow.Mbps)
	b.revise(2, coordinator, 3, 300*coflow.Mbps)
	b.revise(3, trusttest.New(t).Coordinator("c"), 4, 400*coflow.Mbps)
	b.start(0)
	newest := func() bool { return b.agents[0].Stats().Core.Capacity == 300*coflow.Mbps }
	b.eventually("the newest genuine capacity was in force", newest)
	for host := range coflow.Host(4) {
		_ = b.agents[0].links.exchangeDirectories(host, func() {})
	}
	if !newest() {
		t.Errorf("a stale or lying peer changed the capacity to %v", b.agents[0].Stats().Core.Capacity)
	}

	b.revise(1, coordinator, 5, 500*coflow.Mbps)
	b.transfer(b.client(1), b.client(0), "h0", 0, 10)
	if got := b.agents[0].Stats().Core.Capacity; got != 500*coflow.Mbps {
		t.Errorf("a caller with a newer directory left the capacity at %v", got)
	}
}

func TestAnAgentWithAnEmptyDiskFindsHostsThatJoinedLater(t *testing.T) {
	b := newTestbed(t, 3)
	b.revise(1, b.trust.Coordinator("c"), 2, 0)
	b.agents[0].Close()
	b.expect(os.RemoveAll(b.agents[0].statePath()), nil)
	b.nodes[0].Hosts = b.nodes[0].Hosts[:2]
	b.start(0)
	b.eventually("it had heard of h2", func() bool { return len(b.agents[0].Hosts()) == 3 })
	b.transfer(b.client(0), b.client(2), "h2", 0, 10)

	b.agents[1].Close()
	b.agents[2].Close()
	b.restart(0)
	if got := b.agents[0].directory.Version; got != (wire.SetupVersion{Revision: 2}) {
		t.Errorf("it came back alone with version %v", got)
	}
}

func TestARestartedAgentLetsItsPredecessorsWindowPass(t *testing.T) {
	b := newTestbed(t, 2)
	b.agents[0].Close()
	stopped := time.Now()
	b.start(0)
	b.transfer(b.client(0), b.client(1), "h1", 0, 1)
	if took := time.Since(stopped); took < 100*time.Millisecond {
		t.Errorf("a byte left %v after the last agent had stopped, which may have filled that window", took)
	}
}

// A listener that accepts nobody is like a paused agent (T345).
func TestAStartingAgentGivesUpOnASilentPeerOnceAnotherHasAnswered(t *testing.T) {
	b := newTestbed(t, 3)
	b.agents[2].Close()
	silent := must(net.Listen("tcp", b.nodes[2].Self.Address))
	defer silent.Close()
	<-b.agents[0].askPeers()
	visit := must(silent.Accept())
	defer visit.Close()
	if sock.HungUp(visit) {
		t.Error("the agent waited until its handshake had timed out")
	}
}

// Its flows need most of the second that a restart may cost in order to resume.
func TestAStartingAgentSoonGivesUpOnItsOnlyPeer(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T345", Symptom: "the agent waited for"}) {
		return
	}
	b := newTestbed(t, 2)
	b.agents[0].Close()
	b.agents[1].Close()
	silent := must(net.Listen("tcp", b.nodes[1].Self.Address))
	defer silent.Close()
	began := time.Now()
	b.start(0)
	<-b.agents[0].caughtUp
	if took := time.Since(began); took > time.Second/2 {
		t.Errorf("the agent waited for %v", took)
	}
}
