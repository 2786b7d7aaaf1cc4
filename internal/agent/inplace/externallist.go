package inplace

// The servers that have no agent are listed in the agent's file and in the cluster's policy, which can change at any time. Their
// programs are on the packets' path only while the list has an entry, so a host without one pays nothing.
//
// Lock order: only followExternal loads and removes the programs, and it holds the agent's lock just to hand them over.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/external"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

var errNotHeld = errors.New("a connection to an external server uses Multipath TCP or signatures, has its addresses translated by this host, or is answered on an unlisted interface")

// loadAgainAfter spares the processor, since the kernel verifies the programs at each try.
const loadAgainAfter = time.Minute

// followExternal keeps the kernel's list up to date. Connections' owners must be followed from its first entry on.
func (s *Service) followExternal(ctx context.Context, followOwners func()) {
	var x *externalFlows
	defer func() { x.close() }()
	var policy []coflow.OwnerRule
	var inForce config.Destinations
	list, isLeft := s.node.InPlace.WithOwners(nil).External, external.IsLeft(s.kernel)
	for pause := time.Duration(0); clock.Pause(ctx, pause); {
		if rules := s.agent.OwnerRules(); !slices.Equal(rules, policy) {
			policy, list = rules, s.node.InPlace.WithOwners(rules).External
		}
		var err error
		pause = followPeriod
		if x == nil && (len(list) > 0 || isLeft) { // An earlier agent's programs have bytes to bill.
			followOwners()
			if x, err = s.openExternal(); err != nil {
				pause, err = loadAgainAfter, errors.Join(err, external.Remove(s.kernel))
			}
		}
		if x != nil && len(list) == 0 {
			x, inForce, err = nil, nil, x.remove()
		} else if x != nil && !slices.Equal(list, inForce) {
			if err = x.kernel.SetList(list); err == nil {
				inForce = list
				s.log.Info("scheduling connections with external servers", "external", list)
			}
		}
		if x != nil || err != nil || s.externalFault != "" || len(s.diagnosis.External) > 0 { // Nothing else writes those.
			s.noteExternal(inForce, err)
		}
		isLeft = false
	}
}

func (s *Service) openExternal() (*externalFlows, error) {
	kernel, err := external.Open(s.kernel)
	if err != nil {
		return nil, err
	}
	x := &externalFlows{service: s, kernel: kernel, missed: make(chan struct{}, 1)}
	s.agent.WithLock(func() {
		s.external = x
		x.settleBills()
		s.renewHeartbeat()
	})
	takeNews := func() {
		if s.external == x {
			x.collect()
		}
	}
	x.listeners.Go(func() {
		for kernel.Wait() == nil && s.agent.WithLock(takeNews) {
		}
	})
	x.listeners.Go(func() {
		for range x.missed {
			s.agent.WithLock(takeNews)
		}
	})
	if err := kernel.Attach(); err != nil {
		x.close()
		return nil, err
	}
	return x, nil
}

// close leaves the connections to the kernel's floor.
func (x *externalFlows) close() {
	if x == nil {
		return
	}
	x.service.agent.WithLock(func() { // It fails only once no step can follow.
		for len(x.moving) > 0 {
			x.rest(x.moving[0])
		}
		x.service.external = nil
	})
	close(x.missed)
	x.kernel.Close()
	x.listeners.Wait()
}

// remove first lets the waiting connections go, and bills the last bytes.
func (x *externalFlows) remove() error {
	err := x.kernel.SetList(nil)
	var turns []external.Turn
	isBilled := x.service.agent.WithLock(func() {
		x.collect()
		turns = x.kernel.Deal(nil, true)
		x.review()
	})
	x.kernel.Serve(turns)
	x.close()
	if !isBilled {
		return err
	}
	return errors.Join(err, external.Remove(x.service.kernel))
}

func (s *Service) noteExternal(inForce config.Destinations, err error) {
	fault := ""
	if err != nil {
		fault = fmt.Sprint("cannot schedule connections to external servers: ", err)
	}
	s.agent.WithLock(func() {
		if fault != "" && fault != s.externalFault {
			s.log.Error("connections to external servers run unscheduled", "error", err)
		}
		s.externalFault, s.diagnosis.External = fault, inForce
		if s.external != nil {
			if n := uint64(s.external.kernel.Escaped()); n > 0 {
				s.reportEscapes(n, errNotHeld)
				s.noteCause(n, errNotHeld)
			}
		}
	})
}
