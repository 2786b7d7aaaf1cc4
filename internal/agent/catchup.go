package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// An agent cannot tell whether its disk is current, and with an old capacity it would overrun its ports. So it serves no
// client until it has a lease, or has asked the members and some peers for their directories and taken the newest. Every
// later handshake compares versions again.

const (
	// catchUpPeers is how many peers a starting agent asks.
	catchUpPeers = 16
	// catchUpTimeout bounds the wait for those that do not answer. It is within the second that a restart may cost.
	catchUpTimeout = 700 * time.Millisecond
	// stragglerPatience is how long the others have to connect once a peer has answered. Flows stand still meanwhile, and
	// need most of that second to resume. See journal/bugs/scheduling/a-silent-member-held-up-a-restarted-agent.md.
	stragglerPatience = 150 * time.Millisecond
	// quietStart is the window of the promise port_capacity. The previous agent may have filled that window, and its gates'
	// counts died with it, so a new agent lets one window pass.
	quietStart = 100 * time.Millisecond
)

var errForgedDirectory = errors.New("no coordinator of this cluster has signed the directory that it offered")

// catchUp closes a.caughtUp once the agent may act.
func (a *Agent) catchUp() {
	defer close(a.caughtUp)
	quietUntil := time.Now().Add(quietStart)
	defer func() { a.pause(time.Until(quietUntil)) }()
	timeout := time.After(catchUpTimeout)
	for _, answered := range []<-chan struct{}{a.askPeers(), a.control.CaughtUp()} {
		select {
		case <-answered:
		case <-a.leased:
			return
		case <-timeout:
			return
		case <-a.ctx.Done():
			return
		}
	}
}

// askPeers returns a channel that is closed once each peer has answered, refused, or proved silent.
func (a *Agent) askPeers() <-chan struct{} {
	a.mu.Lock()
	peers := a.directory.Neighbours(a.Host(), catchUpPeers)
	a.mu.Unlock()
	patience, giveUp := context.WithCancel(a.ctx)
	awaitStragglers := sync.OnceFunc(func() {
		a.pause(stragglerPatience)
		a.control.GiveUpOnSilent()
		giveUp()
	})
	var asking sync.WaitGroup
	for _, peer := range peers {
		asking.Add(1)
		done := sync.OnceFunc(asking.Done)
		keepWaiting := context.AfterFunc(patience, done)
		a.running.Go(func() {
			err := a.links.exchangeDirectories(peer, func() { keepWaiting() })
			done()
			if err == nil {
				awaitStragglers()
			}
		})
	}
	asked := make(chan struct{})
	a.running.Go(func() {
		asking.Wait()
		close(asked)
	})
	return asked
}

// learnSetup gives the core what the directory says of this host and of the tenants.
func (a *Agent) learnSetup(now coflow.Time) {
	d := &a.directory
	self := d.Host(a.Host())
	capacity := cmp.Or(self.Capacity, coflow.Rate(a.node.Self.Capacity))
	a.core.Learn(now, host.Setup{Version: d.Version, Settings: d.Settings.On(self.Mode), Capacity: capacity})
	a.core.LearnRacks(d.All())
	a.core.Usage().LearnForks(d.Forks)
	a.core.LearnTenants(now, d.Version, d.Tenants)
}

// takePeersDirectory adopts a directory that a peer has passed on, unless a lease has come meanwhile.
func (a *Agent) takePeersDirectory(peer coflow.Host, encoded []byte) {
	var d wire.Directory
	err := d.Decode(encoded)
	if err == nil && !a.node.Trust.IsSignedDirectory(d.Signed(), d.Signature) {
		err = errForgedDirectory
	}
	if err != nil {
		a.peerLimiter.Refuse("ignored a peer's directory", fmt.Sprint("host ", peer), err)
		return
	}
	a.mu.Lock()
	leased := a.core.Leased()
	a.mu.Unlock()
	if !leased {
		a.control.Offer(d)
	}
}
