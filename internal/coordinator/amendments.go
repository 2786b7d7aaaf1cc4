package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The log may change an ended coflow after its record or sum has been made. This file has the history follow. See its amend.go.

const (
	// maxAmendments is as many counts as the registry keeps unsettled.
	maxAmendments = 1 << 18
	// amendedEvery spares the store a revision for each step of a count that goes on rising.
	amendedEvery = 10 * time.Second
	// One search serves the coflows of one tenant that ended within amendedSpan, and a round makes maxAmendingSearches.
	amendedSpan, maxAmendingSearches = 10 * time.Second, 32
)

// An amendment is a change of an ended coflow that the history has yet to take.
type amendment struct {
	is        registry.Coflow // It has not ended if the log has forgotten it, and only its name is new.
	dueAt     coflow.Time
	isRenamed bool
	isRecheck bool // Nothing is known to have changed, but an earlier leader may have left a change undone.
}

// amendments have at most one for each coflow.
type amendments map[coflow.ID]*amendment

// add takes one that is later than all so far. A recheck adds nothing to another.
func (all amendments) add(a *amendment) {
	earlier := all[a.is.ID]
	switch {
	case earlier == nil && len(all) < maxAmendments:
		all[a.is.ID] = a
	case earlier == nil || a.isRecheck:
	case !a.is.State.Ended():
		earlier.is.Name, earlier.is.Job = a.is.Name, a.is.Job
	default:
		if registry.IsAdopted(a.is) { // The count of a forgotten coflow has only that name.
			a.is.Name, a.is.Job = earlier.is.Name, earlier.is.Job
		}
		earlier.is, earlier.dueAt = a.is, min(earlier.dueAt, a.dueAt)
		earlier.isRenamed, earlier.isRecheck = earlier.isRenamed || a.isRenamed, false
	}
}

// amend takes the change of a coflow that takeSettled has returned, or that has ended under an earlier leader. The caller has the lock.
func (n *networkTimes) amend(a *amendment) {
	if n.amendments == nil {
		n.amendments = amendments{}
	}
	n.amendments.add(a)
}

// nameForgotten gives the history the name of an adopted coflow that the log has forgotten. Its record may take some rounds yet.
func (n *networkTimes) nameForgotten(reg registry.Register) {
	n.mu.Lock()
	defer n.mu.Unlock()
	is := registry.Coflow{ID: reg.ID, Tenant: reg.Tenant, Name: reg.Name, Job: reg.Job}
	n.amend(&amendment{is: is, dueAt: clock.Now() + (2+maxPutOff)*survey.Period})
}

func (n *networkTimes) takeAmendments() amendments {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := n.amendments
	n.amendments = nil
	return all
}

// amendRecords runs until the term ends. It waits for the history's disk, so nothing may wait for it.
func (t *term) amendRecords() {
	<-t.chronicle.recovered // A recheck must not follow a later change of its coflow.
	waiting := amendments{}
	for clock.Pause(t.ctx, survey.Period) {
		for _, a := range t.monitoring.spent.takeAmendments() {
			waiting.add(a)
		}
		for _, group := range waiting.dueGroups(clock.Now()) {
			if t.amendGroup(group) != nil { // The store logs its own problems, and the next round tries again.
				break
			}
			for _, a := range group {
				delete(waiting, a.is.ID)
			}
		}
	}
}

// dueGroups returns the amendments for one round's searches. Real changes come before rechecks.
func (all amendments) dueGroups(now coflow.Time) [][]*amendment {
	type key struct {
		tenant coflow.Tenant
		span   coflow.Time
		alone  coflow.ID // of a coflow whose end is not known
	}
	groups, waited := map[key][]*amendment{}, map[key]coflow.Time{}
	for _, a := range all {
		if a.dueAt > now {
			continue
		}
		k := key{tenant: a.is.Tenant, span: a.is.EndedAt / amendedSpan}
		if !a.is.State.Ended() {
			k.alone = a.is.ID
		}
		groups[k] = append(groups[k], a)
		if !a.isRecheck {
			waited[k] = max(waited[k], now-a.dueAt)
		}
	}
	keys := slices.SortedFunc(maps.Keys(groups), func(a, b key) int { return cmp.Compare(waited[b], waited[a]) })
	var due [][]*amendment
	for _, k := range keys[:min(len(keys), maxAmendingSearches)] {
		due = append(due, groups[k])
	}
	return due
}

func (t *term) amendGroup(group []*amendment) (err error) {
	c := &t.chronicle
	var all, late []*history.Record
	for _, a := range group {
		is := t.recordOf(endedTime{coflow: a.is, spent: c.tinyTime(a.is.ID)})
		is.Late = a.isRenamed
		all = append(all, is)
	}
	c.mu.Lock()
	own := c.scribe.Unwritten()
	c.mu.Unlock()
	if group[0].is.State.Ended() {
		late, err = t.records.Amend(t.ctx, all, own)
	} else {
		late, err = t.records.Rename(t.ctx, all[0], own)
	}
	if len(late) > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		t.writeRecords(late, t.ctx.Err() != nil)
	}
	return err
}
