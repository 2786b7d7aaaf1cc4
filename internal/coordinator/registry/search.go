package registry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Query picks a page of coflows.
type Query struct {
	By     Caller
	States []coflow.State // An empty list matches every state.
	Named  string         // a part of the name, in lower case
	Before Cursor         // Only older coflows match. 0 starts from the newest.
	Limit  int
}

// A Cursor is a place in the order of coflows by age. It stays true after the coflow at that place is forgotten.
type Cursor uint64

// cursorMark is far above any registered coflow's ID, so that one field can take either.
const cursorMark Cursor = 1 << 62

// Cursor returns the place after which older coflows follow.
func (c *Coflow) Cursor() Cursor { return cursorMark | Cursor(c.order()) }

// CursorOf reads a caller's number as a Cursor, or as the ID of a coflow. A forgotten coflow's ID is an error, since IDs show no age.
func (r *Registry) CursorOf(by Caller, number uint64) (Cursor, error) {
	if number == 0 || Cursor(number) >= cursorMark && !coflow.ID(number).Inferred() {
		return Cursor(number), nil
	}
	c, err := r.Get(by, coflow.ID(number))
	if err != nil {
		return 0, fmt.Errorf("before: %w; pass the last page's next", err)
	}
	return c.Cursor(), nil
}

// A Search is a query of the registry at one moment. It may be finished while further commands are applied.
type Search struct {
	query    Query
	archives []archiveView
	found    []Coflow       // at most two pages
	cutoff   coflow.Arrival // Coflows up to this order are too old for the page.
}

// List returns the newest coflows that match, newest first.
func (r *Registry) List(q Query) []Coflow { return r.Search(q).Finish() }

// Search goes through the unfinished coflows, and leaves the many ended ones to Finish.
func (r *Registry) Search(q Query) *Search {
	s := &Search{query: q}
	wantsEnded := len(q.States) == 0 || slices.ContainsFunc(q.States, coflow.State.Ended)
	for t, a := range r.tenants {
		if !q.By.Owns(t) {
			continue
		}
		for _, c := range a.unfinished {
			s.offer(&c.Coflow)
		}
		if wantsEnded {
			s.archives = append(s.archives, a.ended.view())
		}
	}
	return s
}

// Finish returns what List does.
func (s *Search) Finish() []Coflow {
	for _, ended := range s.archives {
		for packed := range ended.backward(&s.cutoff) {
			if s.wants(stateOfEnded(packed), orderOfEnded(packed)) {
				c := unpackEnded(ended.tenant, packed)
				s.offer(&c.Coflow)
			}
		}
	}
	s.trim()
	return s.found
}

func (s *Search) wants(state coflow.State, order coflow.Arrival) bool {
	older := s.query.Before == 0 || cursorMark|Cursor(order) < s.query.Before
	return order > s.cutoff && older && (len(s.query.States) == 0 || slices.Contains(s.query.States, state))
}

func (s *Search) offer(c *Coflow) {
	q := &s.query
	if s.wants(c.State, c.order()) && (q.Named == "" || strings.Contains(strings.ToLower(c.Name), q.Named)) {
		s.found = append(s.found, *c)
		if len(s.found) > 2*q.Limit {
			s.trim()
		}
	}
}

func (s *Search) trim() {
	slices.SortFunc(s.found, func(a, b Coflow) int { return cmp.Compare(b.order(), a.order()) })
	if limit := s.query.Limit; len(s.found) > limit {
		s.cutoff = s.found[limit].order()
		s.found = s.found[:limit]
	}
}
