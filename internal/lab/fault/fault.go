// Package fault reads the list of faults to inject into a run. The simulator and the real cluster each carry them out.
package fault

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// A Kind is what goes wrong, by its name on the command line.
type Kind string

// The kinds.
const (
	KillLeader       Kind = "kill-leader"
	PauseLeader      Kind = "pause-leader"
	CutLeader        Kind = "cut-leader"        // from the other members; agents and clients still reach it
	MuteLeader       Kind = "mute-leader"       // one way: what it sends to the other members is lost
	DeafenLeader     Kind = "deafen-leader"     // one way: what the other members send to it is lost
	KillCoordinators Kind = "kill-coordinators" // all at once
	LagPlanner       Kind = "lag-planner"       // every member's, by PlannerLag
	KillMember       Kind = "kill-member"
	WipeMember       Kind = "wipe-member"   // it is killed, and comes back with an empty disk
	RewindMember     Kind = "rewind-member" // it is killed, and comes back with its disk as it was RewindBy before
	FullDisk         Kind = "full-disk"     // a member's writes fail
	SlowDisk         Kind = "slow-disk"     // a member's syncs take DiskLag longer
	KillAgent        Kind = "kill-agent"
	PauseAgent       Kind = "pause-agent"
	CutAgent         Kind = "cut-agent"    // from the coordinators
	MuteAgent        Kind = "mute-agent"   // one way: its reports are lost
	DeafenAgent      Kind = "deafen-agent" // one way: its leases are lost
	BreakLinks       Kind = "break-links"  // every connection between agents is reset, and again each BreakEvery while it lasts
)

// How bad the faults that have a degree are.
const (
	PlannerLag = 100 * time.Millisecond
	DiskLag    = 50 * time.Millisecond
	RewindBy   = 2 * time.Second
	BreakEvery = 500 * time.Millisecond
)

var (
	leaderKinds = []Kind{KillLeader, PauseLeader, CutLeader, MuteLeader, DeafenLeader}
	memberKinds = []Kind{KillMember, WipeMember, RewindMember, FullDisk, SlowDisk}
	agentKinds  = []Kind{KillAgent, PauseAgent, CutAgent, MuteAgent, DeafenAgent}

	// Kinds lists them all.
	Kinds = slices.Concat(leaderKinds, []Kind{KillCoordinators, LagPlanner}, memberKinds, agentKinds, []Kind{BreakLinks})
)

// OnLeader reports whether the kind strikes whichever member leads when it starts.
func (k Kind) OnLeader() bool { return slices.Contains(leaderKinds, k) }

// OnMember reports whether a fault's Target is a member, counted from 0.
func (k Kind) OnMember() bool { return slices.Contains(memberKinds, k) }

// OnAgent reports whether a fault's Target is a host.
func (k Kind) OnAgent() bool { return slices.Contains(agentKinds, k) }

// A Fault is one thing that goes wrong in a run.
type Fault struct {
	Kind   Kind
	Target int // see OnMember and OnAgent; otherwise 0
	Start  time.Duration
	Length time.Duration // 0 if none was given
}

// End is when the fault is undone. One without a length stays, unless it is an event rather than a state.
func (f Fault) End() time.Duration {
	if f.Length == 0 && f.Kind != WipeMember && f.Kind != RewindMember && f.Kind != BreakLinks {
		return coflow.Never
	}
	return f.Start + f.Length
}

// String gives the form that Parse reads.
func (f Fault) String() string {
	s := string(f.Kind)
	if f.Kind.OnMember() || f.Kind.OnAgent() {
		s += ":" + strconv.Itoa(f.Target)
	}
	if s += "@" + f.Start.String(); f.Length > 0 {
		s += "+" + f.Length.String()
	}
	return s
}

// MarshalText is String.
func (f Fault) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// Parse reads a comma-separated list of what[:target]@start[+length], and returns the faults in order of start.
// The seed draws the targets that the list leaves open, and what "random" or "random@start+length" stands for.
func Parse(list string, seed uint64, members int, w *workload.Workload) ([]Fault, error) {
	if strings.TrimSpace(list) == "" {
		return nil, nil
	}
	d := drawer{rand.New(rand.NewPCG(seed, 0xfa017)), members, w}
	var faults []Fault
	for item := range strings.SplitSeq(list, ",") {
		some, err := d.parse(strings.TrimSpace(item))
		if err != nil {
			return nil, fmt.Errorf("fault %q: %w", item, err)
		}
		faults = append(faults, some...)
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return faults, nil
}

func (d drawer) parse(item string) ([]Fault, error) {
	if item == "random" {
		return d.random(0, d.load.Span()), nil
	}
	what, when, _ := strings.Cut(item, "@")
	name, target, aimed := strings.Cut(what, ":")
	f := Fault{Kind: Kind(name)}
	if what != "random" && !slices.Contains(Kinds, f.Kind) {
		return nil, fmt.Errorf("unknown kind: use random or one of %v", Kinds)
	}
	var err error
	if f.Start, f.Length, err = parseTimes(when); err != nil {
		return nil, err
	}
	switch {
	case what == "random":
		return d.random(f.Start, cmp.Or(f.Length, d.load.Span()-f.Start)), nil
	case aimed:
		f.Target, err = d.parseTarget(f.Kind, target)
	default:
		f.Target = d.target(f.Kind, f.Start)
	}
	return []Fault{f}, err
}

func parseTimes(when string) (start, length time.Duration, err error) {
	from, lasting, ends := strings.Cut(when, "+")
	if start, err = time.ParseDuration(from); err == nil && ends {
		length, err = time.ParseDuration(lasting)
	}
	if err != nil || start < 0 || ends && length <= 0 {
		return 0, 0, fmt.Errorf("bad time %q: write what@start or what@start+length, as in kill-leader@13s+2s", when)
	}
	return start, length, nil
}

func (d drawer) parseTarget(k Kind, text string) (int, error) {
	count := d.load.Hosts
	if k.OnMember() {
		count = d.members
	} else if !k.OnAgent() {
		return 0, fmt.Errorf("%s takes no target", k)
	}
	target, err := strconv.Atoi(text)
	if err != nil || target < 0 || target >= count {
		return 0, fmt.Errorf("target %q is not a number from 0 to %d", text, count-1)
	}
	return target, nil
}
