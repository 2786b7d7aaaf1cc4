package blackbox

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A moment is the time since the run began. Every client lives in this process, so all share one monotonic clock.
type moment = time.Duration

const never = moment(1 << 62)

type span struct{ from, to moment }

func (s span) overlaps(o span) bool { return s.from <= o.to && o.from <= s.to }

// A curve is a count of bytes that only rises.
type curve []point

type point struct {
	at    moment
	total int64
}

func (c curve) at(t moment) int64 {
	n := sort.Search(len(c), func(i int) bool { return c[i].at > t })
	if n == 0 {
		return 0
	}
	return c[n-1].total
}

func (c curve) total() int64 { return c.at(never) }

// A key names a coflow.
type key struct{ tenant, name string }

func (k key) String() string { return k.tenant + "/" + k.name }

// A flow is one attempt at a stream, as its two applications saw it.
type flow struct {
	coflow   key
	id       client.Flow
	src, dst string
	size     int64 // what the sending application had ready
	opened   moment

	written curve  // stamped before each Write, so never late
	read    curve  // stamped after each Read, so never early
	rests   []span // when the receiver chose not to read
	taken   moment // no later than the receiver took the last byte, or confirmed it; else never
	garbled bool

	sender, receiver end
}

// An end is how a flow finished for one of its applications.
type end struct {
	at      moment
	err     error
	aborted bool // it gave up on purpose
	hung    bool // it was still waiting when the harness lost patience
}

func (f *flow) String() string {
	return fmt.Sprintf("flow %d.%d of %v (%s to %s, opened at %v)", f.id.ID, f.id.Attempt, f.coflow, f.src, f.dst, f.opened)
}

// isWhole reports whether its receiver has said that it has all of it.
func (f *flow) isWhole() bool { return f.receiver.err == nil && f.arrivedBy(never-1) }

// life lasts while both ends are there.
func (f *flow) life() span { return span{f.opened, min(f.sender.at, f.receiver.at)} }

func (f *flow) ports() [2]port { return [2]port{{f.src, "egress"}, {f.dst, "ingress"}} }

type port struct{ host, direction string }

type verb string

const (
	register verb = "register"
	seal     verb = "seal"
	cancel   verb = "cancel"
	lookUp   verb = "look up"
)

// A call is one request to the coordinators, and its answer.
type call struct {
	span
	verb   verb
	coflow key
	flows  uint64 // that a seal names
	waits  bool   // a seal, for the coflow's end

	attempts  map[client.FlowID]uint32 // the least that a seal needs of each flow
	word      bool                     // a seal passes on the receivers' word
	entrances bool                     // a registration is for connections

	answer client.Coflow
	err    error
}

// An effect is what a fault means to the promises.
type effect int

const (
	stopsData   effect = 1 << iota // the host's agent, or its path to the others, does not work
	stopsLeases                    // no lease reaches the host
	restarts                       // the host's agent loses its memory
	slowsData                      // the host's round trips are over 10 ms, which excuses its share and not its progress
	losesLeader                    // the leader stops, or loses its majority
)

// A fault is one injection. Its span covers all of it, and sure is the part in which it was in full force.
type fault struct {
	span
	sure    span
	name    string
	host    string // empty for a fault of the coordinators, which concerns every host
	effects effect
}

func (x fault) concerns(host string) bool { return x.host == "" || x.host == host }

// A record is all that the checks see.
type record struct {
	terms
	began  time.Time
	length moment

	mu     sync.Mutex
	flows  []*flow
	calls  []call
	faults []fault
	stalls []span // of the machine
	// elections are when members began to lead, by their own logs. A busy machine causes some that no fault explains.
	elections []moment
}

// Terms are what the operator has been told about the cluster.
type terms struct {
	capacity float64 // bytes a second, on every port
	slice    float64
	lease    time.Duration
	weights  map[string]float64
}

func (r *record) now() moment { return time.Since(r.began) }

func note[T any](r *record, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

// suffered reports whether a fault with one of these effects, or the grace after it, touched f during s.
func (r *record) suffered(f *flow, s span, effects effect, grace time.Duration) bool {
	return slices.ContainsFunc(r.faults, func(x fault) bool {
		return x.effects&effects != 0 && s.overlaps(span{x.from, x.to + grace}) && (x.concerns(f.src) || x.concerns(f.dst))
	})
}

// A history is everything about one coflow, with its calls in the order of their answers.
type history struct {
	flows []*flow
	calls []call
}

func (r *record) histories() map[key]history {
	all := map[key]history{}
	for _, f := range r.flows {
		h := all[f.coflow]
		h.flows = append(h.flows, f)
		all[f.coflow] = h
	}
	sort.SliceStable(r.calls, func(i, j int) bool { return r.calls[i].to < r.calls[j].to })
	for _, c := range r.calls {
		h := all[c.coflow]
		h.calls = append(h.calls, c)
		all[c.coflow] = h
	}
	return all
}

// asked is when the coflow was first the object of v, or never.
func (h history) asked(v verb) moment {
	first := never
	for _, c := range h.calls {
		if c.verb == v {
			first = min(first, c.from)
		}
	}
	return first
}

// isForConnections reports whether the coflow was registered with entrances.
func (h history) isForConnections() bool {
	return slices.ContainsFunc(h.calls, func(c call) bool { return c.entrances })
}

// counts are the answers that did not withhold the count.
func (h history) counts() []call {
	return slices.DeleteFunc(h.answers(), func(c call) bool { return c.answer.Service == client.Withheld })
}

// answers are the calls that showed the coflow.
func (h history) answers() []call {
	return slices.DeleteFunc(slices.Clone(h.calls), func(c call) bool { return c.err != nil })
}

// A verdict is what one check found.
type verdict struct {
	checked    int
	margin     string
	violations []string
}

func (v *verdict) require(ok bool, format string, args ...any) {
	if !ok {
		v.violations = append(v.violations, fmt.Sprintf(format, args...))
	}
}

var checks = []struct {
	promise string
	check   func(*record) verdict
}{
	{"exactly_once", exactlyOnce},
	{"flows_resume", flowsResume},
	{"complete_after_ack", completeAfterAck},
	{"registration_durable", registrationDurable},
	{"service_rollback", serviceRollback},
	{"service_counts", serviceCounts},
	{"port_capacity", portCapacity},
	{"floor", floor},
	{"progress", progress},
	{"tenant_share", tenantShare},
	{"no_silent_drop", noSilentDrop},
}
