package policy

// Least attained service knows no tenants: a long job would wait for all shorter ones of others, whatever its weight. So the bytes
// that a port has moved are now and then divided among the tenants that waited, by weight and within their bounds, departments
// first. A tenant's deficit is its share of those less what it had, in any queue. Once that is more than the setting ShareLag, it is
// behind. A gate keeps these accounts for its port, and the leader for each rack's.
//
// Invariant: no deficit is beyond twice the lag, either way. What would take one further goes to the other tenants, so a
// tenant that is held up elsewhere lessens nobody's share.
//
// The reasons are in journal/decisions/weights-that-divide.md.

import "github.com/shufflefair/shufflefair/internal/coflow"

// An Account is a team's or a department's on one port. Its user sets the exported fields, for the span since the last Settle.
type Account struct {
	Weight     float64
	Least, Cap coflow.Bytes // 0 for none

	// Only a team's has these.
	Moved  coflow.Bytes
	Waited float64 // the part of the span in which it was backlogged

	deficit          float64
	least, most, due float64
	settled          bool
}

// A Department has its own account, and those of its teams. A tenant that is no team is a department of one.
type Department struct {
	Account
	Teams []*Account
}

// A Ledger settles one port's accounts. Amounts are in bytes.
type Ledger struct {
	lag, bound float64
	scratch    []*Account
}

// Settle adds a span to the deficits. The lag must be at least what the port moves in such a span.
func (l *Ledger) Settle(departments []*Department, lag coflow.Bytes) {
	l.lag, l.bound = float64(lag), 2*float64(lag)
	moved, hasRoom := 0.0, false
	for _, d := range departments {
		for _, t := range d.Teams {
			moved += float64(t.Moved)
			hasRoom = hasRoom || t.Waited > 0 && t.deficit < l.bound
		}
	}
	if moved <= 0 || len(departments) == 1 && len(departments[0].Teams) == 1 {
		return
	}
	l.scratch = l.scratch[:0]
	for _, d := range departments {
		most := 0.0
		d.Moved = 0
		for _, t := range d.Teams {
			could := max(float64(t.Moved), moved*t.Waited) // It could have had no more than what passed while it waited.
			if hasRoom {
				could = min(could, float64(t.Moved)+l.bound-t.deficit)
			}
			t.limit(could)
			most, d.Moved = most+t.most, d.Moved+t.Moved
		}
		d.limit(most)
		l.scratch = append(l.scratch, &d.Account)
	}
	divide(moved, l.scratch)
	for _, d := range departments {
		divide(d.due, d.Teams)
		l.book(&d.Account)
		for _, t := range d.Teams {
			l.book(t)
		}
	}
}

func (a *Account) limit(could float64) {
	a.least, a.most = float64(a.Least), could
	if a.Cap > 0 {
		a.most = min(could, float64(a.Cap))
	}
}

func (l *Ledger) book(a *Account) {
	a.deficit = max(a.deficit+a.due-float64(a.Moved), -l.bound)
	if a.deficit > l.bound-1 { // Rounding must not order those that are at the bound.
		a.deficit = l.bound
	}
}

// Behind returns by how much a team and its department together are more than the lag behind.
func (l *Ledger) Behind(d *Department, team *Account) float64 {
	return max(team.deficit-l.lag, 0) + max(d.deficit-l.lag, 0)
}

// IsHeldUp reports whether a team is as far behind as it can be, most likely because another port holds it up.
func (l *Ledger) IsHeldUp(team *Account) bool { return team.deficit >= l.bound }

// TeamsMinimum is a team's own minimum, and its part by weight of what the backlogged teams' minimums leave of its department's.
// Those and the weights must include its own.
func TeamsMinimum(own, departments, allTeams coflow.Rate, weight, weights float64) coflow.Rate {
	return own + max(departments-allTeams, 0)*coflow.Rate(weight/weights)
}

// divide gives each account the same for each unit of weight, but keeps it between its least and its most.
func divide(whole float64, accounts []*Account) {
	for _, a := range accounts {
		a.least, a.due, a.settled = min(a.least, a.most), 0, a.most <= 0
	}
	for {
		left, weights := whole, 0.0
		for _, a := range accounts {
			if a.settled {
				left -= a.due
			} else {
				weights += a.Weight
			}
		}
		if weights == 0 {
			return
		}
		over := 0.0 // If the bounds add to the sum, the level must fall, and those at their least stay there. Likewise the other way.
		for _, a := range accounts {
			if !a.settled {
				even := left * a.Weight / weights
				a.due = min(max(even, a.least), a.most)
				over += a.due - even
			}
		}
		for _, a := range accounts {
			a.settled = a.settled || over == 0 || over > 0 && a.due == a.least || over < 0 && a.due == a.most
		}
	}
}
