package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
	"github.com/shufflefair/shufflefair/internal/sys/note"
)

// A revocation says that a coordinator has refused this host, and that none has given it a lease since. A file keeps that
// for the next agent, which would otherwise take connections until it was told again.
type revocation struct {
	inForce atomic.Bool
	saving  sync.Mutex
}

var errRevoked = fmt.Errorf("%w: this host has been removed from the cluster, or undone by a restore: have it join again", wire.Denied)

// CheckMembership fails once the agent has been told that its host has left the cluster. It does not take the agent's lock.
func (a *Agent) CheckMembership() error {
	if a.revocation.inForce.Load() {
		return errRevoked
	}
	return nil
}

// revocationFacts are what the file holds. A host that joins anew has another number, and so is free of it.
type revocationFacts struct {
	Host coflow.Host `json:"revoked_host"`
}

func (a *Agent) revocationPath() string { return filepath.Join(a.node.Paths.Data, "revoked") }

func (a *Agent) loadRevocation() {
	text, _ := os.ReadFile(a.revocationPath())
	facts, err := note.Decode[revocationFacts](text)
	version1 := fmt.Sprintf("A coordinator has said that host %d is no longer in the cluster.\n", a.Host())
	a.revocation.inForce.Store(err == nil && facts.Host == a.Host() || string(text) == version1)
}

// setRevoked takes effect at once, and does not wait for the disk.
func (a *Agent) setRevoked(revoked bool) {
	if a.revocation.inForce.Swap(revoked) == revoked {
		return
	}
	if revoked {
		a.tellRevoked()
	}
	a.running.Go(func() {
		a.revocation.saving.Lock()
		defer a.revocation.saving.Unlock()
		path, text := a.revocationPath(), note.Encode(revocationFacts{Host: a.Host()})
		if !a.revocation.inForce.Load() {
			_ = os.Remove(path) // If it stays, the next agent waits for its first lease.
		} else if err := durable.WriteFile(path, text, 0o644); err != nil {
			a.log.Warn("cannot note that this host has left the cluster, so do not start its agent again", "error", err)
		}
	})
}

func (a *Agent) tellRevoked() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.observer != nil {
		a.observer.Revoked(errRevoked)
	}
}
