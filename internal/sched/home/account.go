package home

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// An account asks for as many slots as it has had registrations in a demandWindow. Slots are freed by the commit, so
	// all but a few of them are for an outage.
	demandWindow       = 5 * time.Second
	minSlots, maxSlots = 8, 1024
	// replaceAfter leaves most of a quota's lifetime for an outage.
	replaceAfter = coflow.QuotaLifetime / 5

	// The leader is asked in each busyPeriod, or in each idlePeriod once the account has not been used for idleAfter.
	busyPeriod, idlePeriod = time.Second, 5 * time.Second
	idleAfter              = time.Minute
	// awaitFor is how long after its last use an account that has never had a quota goes on asking. Another may be giving way to it.
	awaitFor = 15 * time.Second
	// closeAfter is how long an unused account keeps a quota.
	closeAfter = 30 * time.Minute
)

// A Quota is what a leader has committed for one account.
type Quota struct {
	Template coflow.Ticket // all that its tickets have in common
	Slots    int
	Lifetime time.Duration
	Key      any // the shell's own, with which it signs those tickets
}

// News is what a leader says of a quota, in each answer that concerns it.
type News struct {
	Recalled bool // The quota must admit no more, since its room is needed, it is from before a restore, or it is gone.
	Clock    coflow.Arrival

	Turnover uint32 // as in coflow.Ticket
}

// A Question is what a home asks the leader for an account.
type Question struct {
	Held    coflow.ID     // the quota in use, if any
	Slots   int           // for a new quota, or 0 if none is wanted
	Release []coflow.ID   // quotas that admit no more, and whose tickets are all settled
	Idle    time.Duration // for how long the account has not been used
	// With nothing new to say, the leader holds its answer for Wait, or until its Turnover is no longer this one.
	Wait     time.Duration
	Turnover uint32

	askedAt coflow.Time
}

type quota struct {
	Quota
	wanted  int // slots
	askedAt coflow.Time
	retired bool

	hasLostSlots bool // see Coflow.Drop

	news    News
	heardAt coflow.Time // when news.Clock was right

	plain, withEntrance int // IDs that have been taken from each half
	unsettled, running  int // tickets
}

func (q *quota) id() coflow.ID { return q.Template.Origin.Quota }

func (q *quota) isSpent() bool { return q.retired && q.unsettled == 0 }

func (q *quota) clock(now coflow.Time) coflow.Arrival { return q.news.Clock.Add(now - q.heardAt) }

// hear takes answers in any order.
func (q *quota) hear(now coflow.Time, news News) {
	q.retired = q.retired || news.Recalled
	q.news.Turnover = max(q.news.Turnover, news.Turnover)
	if news.Clock > q.clock(now) {
		q.news.Clock, q.heardAt = news.Clock, now
	}
}

// issued counts the IDs of the fuller half.
func (q *quota) issued() int { return max(q.plain, q.withEntrance) }

func (q *quota) issue(now coflow.Time, r Registration) coflow.Ticket {
	first, taken := q.id(), &q.plain
	if r.IsEntrance {
		first, taken = first+coflow.FirstEntranceID, &q.withEntrance
	}
	t := q.Template
	t.Coflow, t.Width, t.Arrival = first+coflow.ID(*taken), uint32(r.Width), q.clock(now)
	t.Turnover, t.Connections = q.news.Turnover, r.IsEntrance
	*taken++
	q.unsettled++
	q.running++
	return t
}

// An Account holds the quotas that one credential has got at this home. Its owner asks the leader its Question, passes
// on the Answer, and asks again after a Pause.
type Account struct {
	quotas []*quota // Only the last may be in use.
	usedAt coflow.Time

	demand      [2]int // registrations in this window and the last
	windowBegan coflow.Time
}

// Use keeps the account open, and its quota at hand, although nothing is being registered.
func (a *Account) Use(now coflow.Time) { a.usedAt = now }

func (a *Account) noteDemand(now coflow.Time) {
	a.Use(now)
	a.ageDemand(now)
	a.demand[0]++
}

func (a *Account) ageDemand(now coflow.Time) {
	if now-a.windowBegan >= demandWindow {
		a.demand, a.windowBegan = [2]int{0, a.demand[0]}, now
	}
}

// current returns the quota that may admit, or nil.
func (a *Account) current(now coflow.Time) *quota {
	if len(a.quotas) == 0 {
		return nil
	}
	q := a.quotas[len(a.quotas)-1]
	q.retired = q.retired || now-q.askedAt >= q.Lifetime || q.issued() == coflow.FirstEntranceID || now-a.usedAt >= closeAfter
	if q.retired {
		return nil
	}
	return q
}

// Retire stops the use of the present quota. The next Question asks for another.
func (a *Account) Retire() {
	for _, q := range a.quotas {
		q.retired = true
	}
}

// Pause is how long to wait between an Answer and the next Question.
func (a *Account) Pause(now coflow.Time) time.Duration {
	if a.current(now) != nil { // The leader does the waiting.
		return 0
	}
	if slices.ContainsFunc(a.quotas, (*quota).isSpent) { // A queued coflow may be waiting for its slots.
		return 0
	}
	return a.period(now)
}

func (a *Account) period(now coflow.Time) time.Duration {
	if now-a.usedAt >= idleAfter {
		return idlePeriod
	}
	return busyPeriod
}

// Awaits reports whether an account that has never had a quota should ask again.
func (a *Account) Awaits(now coflow.Time) bool { return now-a.usedAt < awaitFor }

// Closed reports whether the account has long been unused, and has given everything back.
func (a *Account) Closed(now coflow.Time) bool {
	return len(a.quotas) == 0 && now-a.usedAt >= closeAfter
}

// Question returns what to ask the leader now.
func (a *Account) Question(now coflow.Time) Question {
	a.ageDemand(now)
	wanted := min(max(a.demand[0], a.demand[1], minSlots), maxSlots)
	ask := Question{Idle: now - a.usedAt, askedAt: now}
	if q := a.current(now); q != nil {
		ask.Held, ask.Wait, ask.Turnover = q.id(), a.period(now), q.news.Turnover
		if now-q.askedAt >= replaceAfter || q.issued() >= coflow.FirstEntranceID/2 || wanted >= q.wanted*3/2 || q.hasLostSlots {
			ask.Slots = wanted
		}
	} else if now-a.usedAt < closeAfter {
		ask.Slots = wanted
	}
	ask.Release = a.Spent()
	return ask
}

// Spent returns the quotas that may be released.
func (a *Account) Spent() (spent []coflow.ID) {
	for _, q := range a.quotas {
		if q.isSpent() {
			spent = append(spent, q.id())
		}
	}
	return spent
}

// Answer takes the leader's answer. The news is of the new quota if there is one, and else of the one that was held.
func (a *Account) Answer(now coflow.Time, asked Question, given *Quota, news News) {
	a.quotas = slices.DeleteFunc(a.quotas, func(q *quota) bool { return slices.Contains(asked.Release, q.id()) })
	if given != nil {
		a.Retire()
		a.quotas = append(a.quotas, &quota{Quota: *given, wanted: asked.Slots, askedAt: asked.askedAt, heardAt: now})
	}
	if q := a.current(now); q != nil {
		q.hear(now, news)
	}
}

// idsPerSave is how many tickets one SavedQuota covers. A restart skips the rest of them.
const idsPerSave = 64

// A SavedQuota lets a home's next agent go on admitting while no leader answers. The latest one must be stored before a
// ticket or a Question leaves, in a place that no old copy can come back to, and that ends with the clock's boot.
type SavedQuota struct {
	Quota
	Used             UsedIDs
	News             News
	AskedAt, HeardAt coflow.Time
}

// UsedIDs bounds the IDs that have been taken from each half of a quota.
type UsedIDs struct {
	First               coflow.ID // 0 if there is no quota to save
	Plain, WithEntrance int
}

// A Revision stays the same for as long as a SavedQuota need not be stored again.
type Revision struct {
	used     UsedIDs
	turnover uint32 // With an old one, the counts of the next agent's tickets would stay lower bounds.
}

// Revision returns the quota's revision.
func (s SavedQuota) Revision() Revision { return Revision{s.Used, s.News.Turnover} }

// Save returns the quota in use, if there is one.
func (a *Account) Save(now coflow.Time) SavedQuota {
	q := a.current(now)
	if q == nil {
		return SavedQuota{}
	}
	roundUp := func(n int) int { return (n + idsPerSave - 1) / idsPerSave * idsPerSave }
	return SavedQuota{q.Quota, UsedIDs{q.id(), roundUp(q.plain), roundUp(q.withEntrance)}, q.news, q.askedAt, q.heardAt}
}

// Resume gives a new account its predecessor's quota, of which so many slots are taken. Call Abandon before the first Question.
func (a *Account) Resume(s SavedQuota, running int) {
	a.quotas = []*quota{{
		Quota: s.Quota, askedAt: s.AskedAt, news: s.News, heardAt: s.HeardAt, plain: s.Used.Plain, withEntrance: s.Used.WithEntrance, running: running,
	}}
}

// FreeResumedSlot gives back one of the slots that were taken at Resume, if the account still has that quota.
func (a *Account) FreeResumedSlot(first coflow.ID) {
	for _, q := range a.quotas {
		if q.id() == first {
			q.running--
		}
	}
}

// Abandon forgets a resumed quota. Its owner releases that once the earlier agents' tickets are settled too.
func (a *Account) Abandon() { a.quotas = nil }
