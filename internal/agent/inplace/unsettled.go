package inplace

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A bill is for good, so none goes by a guess. Bytes whose owner has yet to be looked up wait with what the kernel knows of their
// socket, in the kernel's copy of the book, and so outlive both their connection and this agent. The agent's lock guards them.

const (
	maxUnsettled = 512 // The book is written at each commit.
	settlePeriod = 50 * time.Millisecond
	// ownerPatience is how long they wait for Kubernetes, for a search of the cgroups, or for the cluster's policy.
	ownerPatience = 10 * time.Minute
	// podPatience is how long they wait for a pod that Kubernetes has not listed with the others.
	podPatience = 15 * time.Second
)

type unsettledBill struct {
	opener
	Bytes coflow.Bytes
	since coflow.Time // Each agent waits anew.
}

// billFor takes bytes of a connection that has been found, or guessed, to have that membership.
func (s *Service) billFor(m membership, who opener, n coflow.Bytes) {
	b := &s.billing
	if m.IsGuess {
		m = s.membershipOf(s.ownerOf(who), m.Ports)
	}
	i := slices.IndexFunc(b.unsettled, func(u unsettledBill) bool { return u.opener == who })
	switch {
	case m.IsGuess && i >= 0:
		b.unsettled[i].Bytes += n
	case m.IsGuess && len(b.unsettled) < maxUnsettled:
		b.unsettled = append(b.unsettled, unsettledBill{opener: who, Bytes: n})
	default:
		b.add(m.Source, n)
	}
	b.hasNewBills = true
}

// settleOwners bills those whose owners have been found, or will not be.
func (s *Service) settleOwners() {
	b, now := &s.billing, s.locked.Now()
	if len(b.unsettled) == 0 || now < b.settleAt {
		return
	}
	b.settleAt = now + settlePeriod
	var waiting []unsettledBill
	for _, u := range b.unsettled {
		if u.since == 0 {
			u.since = now
		}
		m, waited := s.membershipOf(s.ownerOf(u.opener), ""), now-u.since
		isLostPod := s.owners.isUnknownPod(u.opener) && s.owners.pods != nil && s.kubernetesFault == "" && waited >= podPatience
		if s.locked.KnowsTenants() && (!m.IsGuess || isLostPod || waited >= ownerPatience) {
			b.add(m.Source, u.Bytes)
		} else {
			waiting = append(waiting, u)
		}
	}
	b.unsettled = waiting
}
