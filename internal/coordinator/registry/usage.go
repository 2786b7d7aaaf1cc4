package registry

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// The ledger has the bytes that each tenant's applications have had delivered on each day. A registered coflow's bytes
// enter it with the very entry that raises its count, so they count exactly once. All others come in Statements.
//
// The reasons are in journal/decisions/inferred-coflows.md.

// These must never change within a protocol, because members that disagreed on them would diverge.
const (
	// MaxApplications is how many of a tenant's are told apart on one day. The rest are OtherApplications.
	MaxApplications   = 200
	OtherApplications = "(others)"
	// The oldest day goes when there are more days or rows than these. Its age plays no part, since clocks can jump.
	maxDays, maxUsageRows = 400, 200_000
)

// A Day is a number of days since 1970, in UTC.
type Day uint32

// DayOf returns the day of a time on the registry's clock.
func DayOf(now coflow.Time) Day { return Day(max(now, 0) / (24 * time.Hour)) }

// A Usage is one row of the ledger. It has the tenant's name, which outlasts the tenant.
type Usage struct {
	Day                 Day
	Tenant, Application string
	Bytes               coflow.Bytes
}

type ledger struct {
	days map[Day]map[string]map[string]*ledgerRow // by tenant, and then by application
	rows int
}

// A ledgerRow is what one application has had delivered on one day.
type ledgerRow struct {
	bytes   coflow.Bytes
	day     Day
	dropped bool
}

func (l *ledger) add(u Usage) *ledgerRow {
	if l.days == nil {
		l.days = map[Day]map[string]map[string]*ledgerRow{}
	}
	if l.days[u.Day] == nil {
		l.days[u.Day] = map[string]map[string]*ledgerRow{}
	}
	if l.days[u.Day][u.Tenant] == nil {
		l.days[u.Day][u.Tenant] = map[string]*ledgerRow{}
	}
	applications := l.days[u.Day][u.Tenant]
	if applications[u.Application] == nil {
		applications[u.Application] = &ledgerRow{day: u.Day}
		l.rows++
	}
	row := applications[u.Application]
	row.bytes += u.Bytes
	return row
}

func (l *ledger) dropOldestDay() {
	oldest := slices.Min(slices.Collect(maps.Keys(l.days)))
	for _, applications := range l.days[oldest] {
		l.rows -= len(applications)
		for _, row := range applications {
			row.dropped = true
		}
	}
	delete(l.days, oldest)
}

// These end the names under which rows are set aside. No tenant can have such a name.
const (
	ofFormer = " (former)"
	ofEither = " (either)" // The rows are the present tenant's, or a removed namesake's.
)

func (l *ledger) move(from, to string) {
	for day, tenants := range l.days {
		for application, row := range tenants[from] {
			l.add(Usage{day, to, application, row.bytes})
			l.rows--
			row.dropped = true
		}
		delete(tenants, from)
	}
}

// clearNamesakes keeps the tenants of a new setup from inheriting the rows of removed ones.
func (r *Registry) clearNamesakes(next *Setup) {
	switch {
	case r.setup.Protocol() >= compat.Committed:
		for _, t := range next.Tenants {
			if _, known := r.setup.Tenant(t.ID); !known {
				r.ledger.move(t.Name, t.Name+ofFormer)
				r.ledger.move(t.Name+ofEither, t.Name+ofFormer)
			}
		}
	case next.Protocol() >= compat.Committed:
		for _, name := range r.ledger.possibleNamesakes(next) {
			r.ledger.move(name, name+ofEither)
		}
	}
}

// possibleNamesakes returns the tenants that may have taken a removed one's name under protocol 12, which does not record that.
// Numbers rise, so such a tenant has a vacant number below its own. There is none if the ledger names every removed tenant.
func (l *ledger) possibleNamesakes(s *Setup) (names []string) {
	if len(s.FormerTenants) == 0 {
		return nil
	}
	removed := map[string]bool{}
	for _, tenants := range l.days {
		for name := range tenants {
			if _, present := s.TenantNamed(name); !present && name != "" {
				removed[name] = true
			}
		}
	}
	if len(s.Tenants)+len(removed) == int(unused(s.Tenants, s.FormerTenants)) {
		return nil
	}
	for i, t := range s.Tenants {
		if int(t.ID) > i {
			names = append(names, t.Name)
		}
	}
	return names
}

func (l *ledger) appendDay(rows []Usage, day Day, wanted func(tenant string) bool) []Usage {
	for tenant, applications := range l.days[day] {
		if wanted(tenant) {
			for application, row := range applications {
				rows = append(rows, Usage{day, tenant, application, row.bytes})
			}
		}
	}
	return rows
}

func (l *ledger) all() (rows []Usage) {
	for day := range l.days {
		rows = l.appendDay(rows, day, func(string) bool { return true })
	}
	return rows
}

// SortUsage puts rows in order of day, tenant and application.
func SortUsage(rows []Usage) {
	slices.SortFunc(rows, func(a, b Usage) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Application, b.Application))
	})
}

// Usage returns the rows of whole days that a caller may see, unsorted. It stops after the day on which it has so many,
// and then also returns the next one to ask for.
func (r *Registry) Usage(by Caller, first, last Day, enough int) (rows []Usage, next Day) {
	own, _ := r.setup.Tenant(by.Tenant)
	withheld := own.Name + ofEither
	for _, day := range slices.Sorted(maps.Keys(r.ledger.days)) {
		switch {
		case day < first || day > last:
		case len(rows) >= enough:
			return rows, day
		case by.Admin:
			rows = append(rows, r.ledger.byPlainName(day)...)
		default:
			rows = r.ledger.appendDay(rows, day, func(tenant string) bool { return tenant == own.Name && tenant != withheld })
		}
	}
	return rows, 0
}

// byPlainName returns all of a day's rows, with those that are withheld from a tenant added to its others.
func (l *ledger) byPlainName(day Day) []Usage {
	var sums ledger
	for tenant, applications := range l.days[day] {
		for application, row := range applications {
			if !isLossRow(tenant, application) {
				sums.add(Usage{day, strings.TrimSuffix(tenant, ofEither), application, row.bytes})
			}
		}
	}
	return sums.all()
}

// WithholdsUsage reports whether Usage leaves out rows of those days that may be the caller's own.
func (r *Registry) WithholdsUsage(by Caller, first, last Day) bool {
	own, _ := r.setup.Tenant(by.Tenant)
	withheld := own.Name + ofEither
	for day, tenants := range r.ledger.days {
		if !by.Admin && day >= first && day <= last && len(tenants[withheld]) > 0 {
			return true
		}
	}
	return false
}

// WithholdRows sets to coflow.Withheld the rows of today that some coflows' further bytes would enter, and adds those that are missing.
// Bytes enter the row of the day on which they are counted, so no earlier row can lack any.
func (r *Registry) WithholdRows(rows []Usage, today Day, coflows []Coflow) []Usage {
	withheld := map[Usage]bool{}
	for _, c := range coflows {
		owner, _ := r.setup.Tenant(c.Tenant)
		withheld[Usage{today, owner.Name, r.ledger.rowName(today, owner.Name, applicationOf(c.Name)), coflow.Withheld}] = true
	}
	rows = slices.DeleteFunc(rows, func(u Usage) bool { return withheld[Usage{u.Day, u.Tenant, u.Application, coflow.Withheld}] })
	return slices.AppendSeq(rows, maps.Keys(withheld))
}

func isLossRow(tenant, application string) bool {
	return tenant == "" && application == coflow.LostRecords
}

// rowName returns the name under which an application's bytes enter a day.
func (l *ledger) rowName(day Day, tenant, application string) string {
	if applications := l.days[day][tenant]; applications[application] == nil && len(applications) >= MaxApplications && !isLossRow(tenant, application) {
		return OtherApplications
	}
	return application
}

// charge returns the row that has taken the bytes, if there are any.
func (r *Registry) charge(now coflow.Time, tenant coflow.Tenant, application string, n coflow.Bytes) *ledgerRow {
	if n <= 0 {
		return nil
	}
	l, day, payer := &r.ledger, DayOf(now), r.payer(tenant)
	if row := l.days[day][payer][application]; row != nil {
		row.bytes += n
		return row
	}
	row := l.add(Usage{day, payer, l.rowName(day, payer, application), n})
	for len(l.days) > maxDays || l.rows > maxUsageRows && len(l.days) > 1 {
		l.dropOldestDay()
	}
	return row
}

// raiseService sets a coflow's count of delivered bytes.
func (r *Registry) raiseService(now coflow.Time, c *record, to coflow.Bytes) {
	switch row := c.charged; {
	case to <= c.Service:
	case c.Arrival == 0 && r.setup.Protocol() < compat.Committed: // The entry may be of protocol 11, of which each member replays a different number.
	case row != nil && row.day == DayOf(now) && !row.dropped:
		row.bytes += to - c.Service
	default:
		c.charged = r.charge(now, c.Tenant, applicationOf(c.Name), to-c.Service)
	}
	c.Service = to
}

// recharge moves the bytes of an adopted coflow, which had no application, to that of its name. Each day keeps its total.
func (r *Registry) recharge(now coflow.Time, c *record, name string) {
	owner, _ := r.setup.Tenant(c.Tenant)
	left := c.Service
	for _, day := range slices.Backward(slices.Sorted(maps.Keys(r.ledger.days))) {
		applications := r.ledger.days[day][owner.Name]
		row := applications[""]
		if row == nil || day < DayOf(c.RegisteredAt) || day > DayOf(now) {
			continue
		}
		moved := min(left, row.bytes)
		left, row.bytes = left-moved, row.bytes-moved
		if row.bytes == 0 {
			row.dropped = true
			delete(applications, "")
			r.ledger.rows--
		}
		r.charge(coflow.Time(day)*24*time.Hour, c.Tenant, applicationOf(name), moved)
	}
}

// applicationOf returns the first two parts of a name like spark/nightly/app-7/stage-3, and never its last.
func applicationOf(name string) string {
	first := strings.IndexByte(name, '/')
	if first < 0 {
		return ""
	}
	if second := strings.IndexByte(name[first+1:], '/'); second >= 0 {
		return name[:first+1+second]
	}
	return name[:first]
}

func encodeUsage(u Usage) *storev1.Usage {
	return &storev1.Usage{Day: uint32(u.Day), Tenant: u.Tenant, Application: u.Application, Bytes: int64(u.Bytes)}
}

func decodeUsage(u *storev1.Usage) Usage {
	return Usage{Day(u.Day), u.Tenant, u.Application, coflow.Bytes(u.Bytes)}
}
