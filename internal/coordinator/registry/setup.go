package registry

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A TokenHash is the SHA-256 of a bearer token. The tokens themselves are stored nowhere.
type TokenHash = [32]byte

// A Tenant is a team that registers coflows.
type Tenant struct {
	ID                   coflow.Tenant
	Name                 string
	Weight               float64
	MaxActive, MaxQueued int // 0 for the cluster's Limits
	Tokens               []TokenHash
	coflow.Bounds
}

func (t Tenant) entry() coflow.TenantEntry {
	return coflow.TenantEntry{Tenant: t.ID, Name: t.Name, Weight: t.Weight, Bounds: t.Bounds}
}

// TenantEntries is what hosts must know of the tenants.
func (s *Setup) TenantEntries() []coflow.TenantEntry { return each(s.Tenants, Tenant.entry) }

// TenantsAfter is what TenantEntries would return after a change.
func (s *Setup) TenantsAfter(c Configure) []coflow.TenantEntry {
	return each(amend(s.Tenants, c.Tenants, c.RemoveTenants), Tenant.entry)
}

// A Host is one entry in the directory of agents.
type Host struct {
	ID       coflow.Host
	Name     string
	Address  string      // where peers dial its agent; empty until known
	Aliases  string      // see machine.JoinAliases
	Capacity coflow.Rate // of each port, or 0 to take the agent's word
	Mode     coflow.Mode // the host's own mode, or 0 if it follows the cluster's
	Rack     string      // or empty
	Draining bool        // Registrations that state the host are refused.
	Released bool        // It drains, and its unclaimed connections are not scheduled.
	JoinKey  TokenHash   // of the key with which the host joined, if it did. It tells a repeated join from another host's.

	ExpiredAt coflow.Time // by the registry's clock, or 0; see Absences
	Displaced bool        // It has expired early, only because another host says that it has the address.
	NameInDNS bool        // It chose its own name, and programs may mean a machine by that.
	Arrived   uint64      // the revision at which it last stated a new address, or 0; see Latecomers
}

// An Invitation is a token with which hosts may join.
type Invitation struct {
	Token   TokenHash
	Host    string // the only host that may join, be it known or not. If it is empty, any new host may.
	Expires int64  // in Unix seconds
}

// A Member is a coordinator that was added to the running cluster, so that agents' configurations may not list it.
type Member struct {
	Name   string
	Agents string // where agents dial it
}

// An AdminCall is an administrator's call that has taken effect, and may be repeated because its answer was lost.
type AdminCall struct {
	ID    uint64
	Token string // the ID of the token that it made, if any
}

// maxCalls is how many of the latest AdminCalls a setup keeps.
const maxCalls = 1024

// A Setup is all that the operator has set. A Configure makes a new one, and never changes the old.
type Setup struct {
	Revision   uint64 // rises with each Configure that is applied
	Epoch      uint64 // raised when the cluster is formed, and by a restore
	Era        uint64 // of the last time that the cluster lost history, or 0; see Configure
	Generation uint64 // of administrators' calls; those of a lower one are void
	Settings   coflow.Settings
	Limits     Limits
	Admins     []TokenHash
	Tenants    []Tenant // sorted by ID
	Hosts      []Host   // sorted by ID
	Uplinks    []Uplink
	Owners     []coflow.OwnerRule
	Invited    []Invitation
	Added      []Member
	Expiries   []Expiry
	Revoked    []Expiry // the tokens that have been revoked, each until the last ticket that it got has expired
	Issuers    []Issuer
	Calls      []AdminCall  // oldest first
	Forks      coflow.Forks // one for each loss of history

	// These keep the IDs of removed tenants and hosts from being used again, since tickets and certificates still name them.
	// The highest is enough for that, but an earlier build's snapshot lists them all.
	FormerTenants []coflow.Tenant
	FormerHosts   []coflow.Host

	protocol compat.Protocol // the highest that a Configure has given, or 0
	life     coflow.Life

	// The method index derives these.
	weight    float64 // of all tenants
	callers   map[TokenHash]Caller
	expiries  map[TokenHash]int64
	tenantIDs map[string]coflow.Tenant
	hostIDs   map[string]coflow.Host
	// takesWork says by number which hosts exist and are not draining, apart from very high numbers. It stays in the cache, unlike Hosts.
	takesWork []bool
}

// Life names this life of the cluster. One that was formed by a release without lives is in life 1.
func (s *Setup) Life() coflow.Life { return max(s.life, 1) }

// Tenant looks a tenant up by number.
func (s *Setup) Tenant(id coflow.Tenant) (Tenant, bool) { return lookUp(s.Tenants, id) }

// Host looks a host up by number.
func (s *Setup) Host(id coflow.Host) (Host, bool) { return lookUp(s.Hosts, id) }

// TenantNamed looks a tenant up by name.
func (s *Setup) TenantNamed(name string) (Tenant, bool) {
	if id, known := s.tenantIDs[name]; known {
		return s.Tenant(id)
	}
	return Tenant{}, false
}

// HostNamed looks a host up by name.
func (s *Setup) HostNamed(name string) (Host, bool) {
	if id, known := s.HostID(name); known {
		return s.Host(id)
	}
	return Host{}, false
}

// HostID is a faster HostNamed for a caller that needs only the number.
func (s *Setup) HostID(name string) (coflow.Host, bool) {
	id, known := s.hostIDs[name]
	return id, known
}

// Observes reports whether a host is in observe mode.
func (s *Setup) Observes(h Host) bool { return s.Settings.On(h.Mode).Mode == coflow.Observe }

// Observers counts the hosts in observe mode, without those that have expired.
func (s *Setup) Observers() (n int) {
	for _, h := range s.Hosts {
		if s.Observes(h) && !h.Expired() {
			n++
		}
	}
	return n
}

// NextTenant is an ID that no tenant has had.
func (s *Setup) NextTenant() coflow.Tenant {
	return max(unused(s.Tenants, s.FormerTenants), coflow.Tenant(s.Era))
}

// NextHost is an ID that no host has had.
func (s *Setup) NextHost() coflow.Host {
	return max(unused(s.Hosts, s.FormerHosts), coflow.Host(s.Era))
}

// Call returns the latest copy of an administrator's call that has taken effect.
func (s *Setup) Call(id uint64) (AdminCall, bool) {
	for _, c := range slices.Backward(s.Calls) {
		if c.ID == id {
			return c, true
		}
	}
	return AdminCall{}, false
}

// Caller says whose token has this hash.
func (s *Setup) Caller(token TokenHash) (Caller, bool) {
	by, known := s.callers[token]
	return by, known
}

func (s *Setup) cluster() plan.Cluster {
	c := plan.Cluster{
		Revision: s.Revision,
		Settings: s.Settings,
		Idle:     s.Enforced().IdleFor,
		Tenants:  policy.NewTenants(s.TenantEntries()),
		Weights:  make(map[coflow.Tenant]float64, len(s.Tenants)),
		Hosts:    make(map[coflow.Host]coflow.Rate, len(s.Hosts)),
		Modes:    map[coflow.Host]coflow.Mode{},
		Names:    make(map[coflow.Host]string, len(s.Hosts)),
	}
	for _, t := range s.Tenants {
		c.Weights[t.ID] = t.Weight
	}
	for _, h := range s.Hosts {
		c.Hosts[h.ID] = h.Capacity
		c.Names[h.ID] = h.Name
		if h.Mode != 0 {
			c.Modes[h.ID] = h.Mode
		}
	}
	for _, r := range s.Racks() {
		if r.Uplink > 0 {
			c.Racks = append(c.Racks, r.Rack)
		}
	}
	return c
}

// Configure changes the setup, wholly or not at all. What it leaves nil stays as it is.
type Configure struct {
	// Revision must be that of the setup from which the change was worked out. So of two leaders that both seed a new
	// cluster, at revision 0, only the first succeeds.
	Revision   uint64
	Epoch      uint64      // taken if it is higher
	Life       coflow.Life // taken if it is higher
	Generation uint64      // taken if it is higher
	// Era says that IDs and numbers may have been given out which the registry does not know. It counts seconds, and is
	// taken if it is higher. The numbers of hosts and tenants then go on from it, and coflows' IDs from Era<<eraBits.
	Era      uint64
	Branch   coflow.Branch   // goes with an Era, and begins at the next numbers
	Protocol compat.Protocol // taken if it is higher; every member must speak it
	Settings *coflow.Settings
	Limits   *Limits
	Admins   []TokenHash
	Invited  *[]Invitation
	Added    *[]Member
	Expiries *[]Expiry
	Revoked  *[]Expiry
	Issuers  *[]Issuer
	ShutOut  *[]TokenHash // goes with Issuers, and ends the quotas of these stand-ins for JWTs
	Uplinks  *[]Uplink
	Owners   *[]coflow.OwnerRule
	Calls    []AdminCall // added

	Tenants       []Tenant // added, or replaced by ID
	Hosts         []Host   // likewise
	RemoveTenants []coflow.Tenant
	RemoveHosts   []coflow.Host
	Statements    []Statement // the latest of the hosts that are removed
}

// eraBits rests on this: no cluster registers 2^20 coflows in a second.
const eraBits = 20

func (c Configure) apply(r *Registry, now coflow.Time) (Coflow, error) {
	next, err := r.setup.After(c)
	if err != nil {
		return Coflow{}, err
	}
	for _, id := range c.RemoveTenants {
		if n := r.CountsOf(id); n.Active+n.Queued > 0 {
			return Coflow{}, fmt.Errorf("%w: the tenant has %d unfinished coflows: cancel them first", ErrConflict, n.Active+n.Queued)
		}
	}
	for _, id := range c.RemoveTenants {
		for a := r.tenants[id]; a != nil && a.ended.count > 0; {
			r.forgetOldest(a)
		}
		delete(r.tenants, id)
	}
	r.lastID = max(r.lastID, coflow.ID(next.Era)<<eraBits)
	if c.Era != 0 {
		r.revive()
		r.closedUpTo = max(r.clock, coflow.Arrival(0).Add(now)) // The tickets of lost coflows may be in use.
	}
	if r.hasAccounts() {
		r.closeChains(now, c)
		r.noteFormerPayers(c)
	}
	if c.Era != 0 && next.Protocol() >= firstWithAccounts {
		r.noteLostHistory(now)
	}
	r.noteDepartures(c)
	r.clearNamesakes(next)
	before := r.setup
	r.setSetup(next)
	if r.hasAccounts() && before.Protocol() < firstWithAccounts {
		r.openAccounts(now, before.Protocol())
	}
	cluster := r.cluster()
	cluster.ClosedUpTo = r.dropQuotas(now, c, before)
	r.observer.Configure(cluster)
	r.admitQueued(now)
	return Coflow{}, nil
}

func (r *Registry) setSetup(s *Setup) {
	r.setup = s
	for _, t := range s.Tenants {
		if r.tenants[t.ID] == nil {
			r.tenants[t.ID] = &tenantState{unfinished: map[string]*record{}, ended: archive{tenant: t.ID}, generation: coflow.FirstGeneration}
		}
	}
}

// membersStep is how far a change of members raises the revision. The entries of stored logs count on it.
const membersStep = 1 << 20

// After returns the setup that follows from a change, or an error if that would not be valid.
func (s *Setup) After(c Configure) (*Setup, error) {
	if c.Revision != s.Revision {
		return nil, fmt.Errorf("%w: the setup was changed meanwhile: try again", ErrConflict)
	}
	next := *s
	next.Revision++
	if c.Added != nil {
		next.Revision += membersStep
	}
	next.Epoch = max(s.Epoch, c.Epoch)
	next.life = max(s.life, c.Life)
	next.Generation = max(s.Generation, c.Generation)
	next.Revoked = *cmp.Or(c.Revoked, &s.Revoked)
	next.Era = max(s.Era, c.Era)
	next.protocol = max(s.protocol, c.Protocol)
	next.Settings = *cmp.Or(c.Settings, &s.Settings)
	next.Limits = *cmp.Or(c.Limits, &s.Limits)
	next.Invited = *cmp.Or(c.Invited, &s.Invited)
	next.Added = *cmp.Or(c.Added, &s.Added)
	next.Expiries = *cmp.Or(c.Expiries, &s.Expiries)
	next.Uplinks = *cmp.Or(c.Uplinks, &s.Uplinks)
	next.Owners = *cmp.Or(c.Owners, &s.Owners)
	next.Issuers = *cmp.Or(c.Issuers, &s.Issuers)
	if len(c.Calls) > 0 {
		next.Calls = slices.Concat(s.Calls, c.Calls)
		next.Calls = next.Calls[max(0, len(next.Calls)-maxCalls):]
	}
	if len(c.Admins) > 0 {
		next.Admins = c.Admins
	}
	next.Tenants = amend(s.Tenants, c.Tenants, c.RemoveTenants)
	next.FormerTenants = highest(s.FormerTenants, c.RemoveTenants)
	next.Hosts = amend(s.Hosts, c.Hosts, c.RemoveHosts)
	next.FormerHosts = highest(s.FormerHosts, c.RemoveHosts)
	if c.Branch != 0 {
		next.Forks = append(slices.Clip(s.Forks), coflow.Fork{Branch: c.Branch, FirstHost: next.NextHost(), FirstTenant: next.NextTenant()})
	}
	return &next, next.index()
}

// index checks the setup and builds its look-up tables.
func (s *Setup) index() error {
	if err := cmp.Or(s.Settings.Validate(), s.Limits.Validate()); err != nil {
		return fmt.Errorf("%w settings: %w", ErrInvalid, err)
	}
	err := checkUplinks(s.Uplinks)
	if err != nil {
		return err
	}
	s.tenantIDs, err = indexNames("tenant", s.Tenants)
	if err != nil {
		return err
	}
	s.takesWork = make([]bool, 4*len(s.Hosts))
	for _, h := range s.Hosts {
		if int(h.ID) < len(s.takesWork) {
			s.takesWork[h.ID] = !h.Draining
		}
	}
	s.hostIDs, err = indexNames("host", s.Hosts)
	if err != nil {
		return err
	}
	s.weight = 0
	s.callers = map[TokenHash]Caller{}
	for _, token := range s.Admins {
		s.callers[token] = Caller{Admin: true}
	}
	for _, t := range s.Tenants {
		s.weight += t.Weight
		for _, token := range t.Tokens {
			if _, taken := s.callers[token]; taken {
				return fmt.Errorf("%w tenant %q: one of its tokens is already in use", ErrInvalid, t.Name)
			}
			s.callers[token] = Caller{Tenant: t.ID}
		}
	}
	return s.indexIdentity()
}

// CheckTimeLimit says whether a value will do for Limits.QueueFor, IdleFor or RetainFor.
func CheckTimeLimit(d time.Duration) error {
	if d != 0 && (d < time.Second || d > MaxIdle) {
		return fmt.Errorf("a time limit is %v: set it between 1s and %v, or to 0 for the default", d, MaxIdle)
	}
	return nil
}

// Validate says what is wrong with the limits, if anything.
func (l Limits) Validate() error {
	if min(l.Active, l.TenantActive, l.TenantQueued, l.Retained) < 0 {
		return fmt.Errorf("a limit is negative: set it to a count, or to 0 for the default")
	}
	for _, d := range []time.Duration{l.QueueFor, l.IdleFor, l.RetainFor} {
		if err := CheckTimeLimit(d); err != nil {
			return err
		}
	}
	for _, d := range []time.Duration{l.ExpireHosts, l.RemoveHosts} {
		if d != 0 && (d < displaceAfter || d > maxAbsence) {
			return fmt.Errorf("a host may be absent for %v: set that between %v and %v, or to 0 for the default", d, displaceAfter, maxAbsence)
		}
	}
	return nil
}

// Validate says what is wrong with the tenant's terms, if anything.
func (t Tenant) Validate() error {
	switch {
	case !(t.Weight >= 1e-3 && t.Weight <= 1e6):
		return fmt.Errorf("its weight is %g: set it between 0.001 and 1000000", t.Weight)
	case t.MaxActive < 0 || t.MaxQueued < 0:
		return fmt.Errorf("a limit is negative: set it to a count, or to 0 for the cluster's")
	}
	return t.Bounds.Validate()
}

var hostAndPort = regexp.MustCompile(`^([^:\[\] ]+|\[[^\[\] ]+\]):[1-9][0-9]{0,4}$`)

// Valid reports whether a setup could hold the host.
func (h Host) Valid() bool { return h.Validate() == nil }

// Validate says why a setup could not hold the host, if it could not.
func (h Host) Validate() error {
	if h.ID > coflow.MaxHost {
		return fmt.Errorf("its number is %d: number hosts from 0, and at most up to %d", h.ID, coflow.MaxHost)
	}
	if h.Capacity != 0 && !(h.Capacity >= coflow.Mbps/100 && h.Capacity <= 1e7*coflow.Mbps) {
		return fmt.Errorf("its capacity is %g Mbps: set it between 0.01 and 10000000, or to 0 for the agent's own",
			float64(h.Capacity/coflow.Mbps))
	}
	if h.Mode > coflow.Observe {
		return fmt.Errorf("its mode is %d: use enforce or observe", h.Mode)
	}
	if h.Address != "" && !(hostAndPort.MatchString(h.Address) && coflow.ValidName(h.Address)) {
		return fmt.Errorf("its address is %q: give it as host:port", h.Address)
	}
	if h.Rack != "" {
		return CheckRackName(h.Rack)
	}
	return nil
}

// An entry is a Tenant or a Host.
type entry[ID ~uint32] interface {
	identity() (ID, string)
	Validate() error
}

func (t Tenant) identity() (coflow.Tenant, string) { return t.ID, t.Name }
func (h Host) identity() (coflow.Host, string)     { return h.ID, h.Name }

func search[ID ~uint32, E entry[ID]](sorted []E, id ID) (int, bool) {
	if int(id) < len(sorted) { // IDs are dense until an entry is removed.
		if own, _ := sorted[id].identity(); own == id {
			return int(id), true
		}
	}
	return slices.BinarySearchFunc(sorted, id, func(e E, id ID) int {
		own, _ := e.identity()
		return cmp.Compare(own, id)
	})
}

func lookUp[ID ~uint32, E entry[ID]](sorted []E, id ID) (e E, found bool) {
	if i, found := search(sorted, id); found {
		return sorted[i], true
	}
	return e, false
}

// unused returns an ID that is higher than any present or former one.
func unused[ID ~uint32, E entry[ID]](sorted []E, former []ID) (next ID) {
	if len(sorted) > 0 {
		last, _ := sorted[len(sorted)-1].identity()
		next = last + 1
	}
	for _, id := range former {
		next = max(next, id+1)
	}
	return next
}

// highest returns a list of only the highest ID, if there is any.
func highest[ID ~uint32](former, removed []ID) []ID {
	if all := slices.Concat(former, removed); len(all) > 0 {
		return []ID{slices.Max(all)}
	}
	return nil
}

// amend returns a changed copy of a sorted table.
func amend[ID ~uint32, E entry[ID]](sorted, put []E, remove []ID) []E {
	sorted = slices.Clone(sorted)
	for _, e := range put {
		id, _ := e.identity()
		if i, found := search(sorted, id); found {
			sorted[i] = e
		} else {
			sorted = slices.Insert(sorted, i, e)
		}
	}
	for _, id := range remove {
		if i, found := search(sorted, id); found {
			sorted = slices.Delete(sorted, i, i+1)
		}
	}
	return sorted
}

// indexNames keeps its keys side by side, so that they stay in the cache. A registration looks up dozens.
func indexNames[ID ~uint32, E entry[ID]](kind string, entries []E) (map[string]ID, error) {
	var keys strings.Builder
	for _, e := range entries {
		_, name := e.identity()
		keys.WriteString(name)
	}
	names, rest := make(map[string]ID, len(entries)), keys.String()
	for _, e := range entries {
		id, name := e.identity()
		name, rest = rest[:len(name)], rest[len(name):]
		err := e.Validate()
		if _, taken := names[name]; taken {
			err = fmt.Errorf("another %s has that name", kind)
		} else if !coflow.ValidName(name) || strings.ContainsAny(name, " ,") {
			err = fmt.Errorf("a name is 1 to %d printable bytes, with no spaces or commas", MaxName)
		}
		if err != nil {
			return nil, fmt.Errorf("%w %s %q: %w", ErrInvalid, kind, name, err)
		}
		names[name] = id
	}
	return names, nil
}
