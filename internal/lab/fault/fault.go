// Package fault reads the list of faults to inject into a run. The simulator and the real cluster each carry them out.
package fault

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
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

	CutLeaderAgents Kind = "cut-leader-agents" // the member that leads is cut from every agent; members and clients still reach it
	KillHost        Kind = "kill-host"         // the agent and the applications die together, and the host falls silent
	RebootHost      Kind = "reboot-host"       // as kill-host, but the host is back at once if no length is given
	RestartAgent    Kind = "restart-agent"     // the tasks that have finished exit, and the agent is stopped gracefully
	WipeAgent       Kind = "wipe-agent"        // it is killed, and comes back with an empty disk
	RewindAgent     Kind = "rewind-agent"      // it is killed, and comes back with its disk as it was when the run began
	LowerCapacity   Kind = "lower-capacity"    // the operator sets a host's capacity to LoweredTo of what it was
	HalveUplink     Kind = "halve-uplink"      // a rack loses half of its uplink, both ways
	RetryHere       Kind = "retry-here"        // a host's readers die, some after their last byte, and are retried on that host
	RetryElsewhere  Kind = "retry-elsewhere"   // as retry-here, but the retries run on other hosts
	Tunnels         Kind = "tunnels"           // jobs that arrive meanwhile use tunnels, which no seal names, instead of flows
	LateRequests    Kind = "late-requests"     // some of the clients' requests are held up, and arrive when the fault ends
)

// How bad the faults that have a degree are.
const (
	PlannerLag = 100 * time.Millisecond
	DiskLag    = 50 * time.Millisecond
	RewindBy   = 2 * time.Second
	BreakEvery = 500 * time.Millisecond
	LoweredTo  = 0.25
)

var (
	leaderKinds = []Kind{KillLeader, PauseLeader, CutLeader, MuteLeader, DeafenLeader}
	memberKinds = []Kind{KillMember, WipeMember, RewindMember, FullDisk, SlowDisk}
	agentKinds  = []Kind{KillAgent, PauseAgent, CutAgent, MuteAgent, DeafenAgent}
	hostKinds   = []Kind{KillHost, RebootHost, RestartAgent, WipeAgent, RewindAgent, LowerCapacity, RetryHere, RetryElsewhere}
	// instantKinds are events rather than states: without a length they are undone at once.
	instantKinds = []Kind{WipeMember, RewindMember, BreakLinks, RebootHost, RestartAgent, WipeAgent, RewindAgent}

	// briefKinds are those that the list "brief" draws.
	briefKinds = slices.Concat(leaderKinds, []Kind{KillCoordinators, LagPlanner}, memberKinds, agentKinds, []Kind{BreakLinks})
	// Kinds lists them all.
	Kinds = slices.Concat(briefKinds, hostKinds, []Kind{CutLeaderAgents, Tunnels, LateRequests, HalveUplink})
)

// OnLeader reports whether the kind strikes whichever member leads when it starts.
func (k Kind) OnLeader() bool { return k == CutLeaderAgents || slices.Contains(leaderKinds, k) }

// OnMember reports whether a fault's Target is a member, counted from 0.
func (k Kind) OnMember() bool { return slices.Contains(memberKinds, k) }

// OnAgent reports whether a fault's Target is a host.
func (k Kind) OnAgent() bool { return slices.Contains(agentKinds, k) || slices.Contains(hostKinds, k) }

// KillsHost reports whether the kind ends a host's applications together with its agent.
func (k Kind) KillsHost() bool { return k == KillHost || k == RebootHost }

// StopsAgent reports whether the kind ends the process of an agent.
func (k Kind) StopsAgent() bool { return slices.Contains(k.Effects(), record.AgentKilled) }

// Effects says what the kind means to the audit. A fault that costs the cluster its leader also has the effect
// record.LeaderLost, which only whoever injects it can know.
func (k Kind) Effects() []record.Effect {
	switch k {
	case KillAgent:
		return []record.Effect{record.AgentKilled}
	case KillHost, RebootHost:
		return []record.Effect{record.AgentKilled, record.HostKilled}
	case RestartAgent:
		return []record.Effect{record.AgentKilled, record.TasksExited}
	case WipeAgent, RewindAgent:
		return []record.Effect{record.AgentKilled, record.DiskLost}
	case PauseAgent:
		return []record.Effect{record.AgentPaused}
	case CutAgent, MuteAgent, DeafenAgent:
		return []record.Effect{record.AgentCut}
	case BreakLinks:
		return []record.Effect{record.PathBroken}
	case LowerCapacity:
		return []record.Effect{record.CapacityLowered}
	case HalveUplink:
		return []record.Effect{record.UplinkHalved}
	case CutLeaderAgents:
		return []record.Effect{record.LeaderIsolated}
	case LateRequests:
		return []record.Effect{record.Coordinators, record.RequestsLate}
	case RetryHere, RetryElsewhere, Tunnels:
		return nil // they are what ordinary jobs do, and excuse nothing
	}
	return []record.Effect{record.Coordinators}
}

// A Fault is one thing that goes wrong in a run.
type Fault struct {
	Kind   Kind
	Target int // see OnMember and OnAgent; a rack for HalveUplink; otherwise 0
	Start  time.Duration
	Length time.Duration // 0 if none was given
}

// End is when the fault is undone. One without a length stays, unless it is an event rather than a state.
func (f Fault) End() time.Duration {
	if f.Length == 0 && !slices.Contains(instantKinds, f.Kind) {
		return coflow.Never
	}
	return f.Start + f.Length
}

// CostsTasks reports whether the fault may make a task on its host fail, so that its job has to retry it.
func (f Fault) CostsTasks() bool {
	switch f.Kind {
	case KillHost, RebootHost, RetryHere, RetryElsewhere:
		return true
	}
	return (f.Kind.StopsAgent() || f.Kind == PauseAgent) && f.End()-f.Start >= record.LongOutage
}

// Has reports whether any of the faults is of a kind.
func Has(faults []Fault, kind Kind) bool {
	return slices.ContainsFunc(faults, func(f Fault) bool { return f.Kind == kind })
}

// Harsh reports whether the faults need jobs that retry their tasks, run a failed coflow again and use tunnels.
func Harsh(faults []Fault) bool {
	return slices.ContainsFunc(faults, func(f Fault) bool {
		destroys := f.CostsTasks() || f.Kind.StopsAgent() && f.Kind != KillAgent
		return destroys || f.Kind == Tunnels || f.Length > abandonAfter/2
	})
}

// Capacity is what the operator wants of a port on whose host so many faults of the kind lower-capacity are in force.
func Capacity(normal coflow.Rate, lowered int) coflow.Rate {
	if lowered > 0 {
		return normal * LoweredTo
	}
	return normal
}

// Uplink is the capacity of a rack's ports while so many faults of the kind halve-uplink are in force there.
func Uplink(normal coflow.Rate, halved int) coflow.Rate {
	return coflow.Rate(math.Ldexp(float64(normal), -halved))
}

// LimitedTenant has room for two coflows. Under late-requests it keeps registering more, so that some are refused while
// copies of them are on their way.
const LimitedTenant = "cramped-probe"

// String gives the form that Parse reads.
func (f Fault) String() string {
	s := string(f.Kind)
	if f.Kind.OnMember() || f.Kind.OnAgent() || f.Kind == HalveUplink {
		s += ":" + strconv.Itoa(f.Target)
	}
	s += "@" + f.Start.String()
	if f.Length > 0 {
		s += "+" + f.Length.String()
	}
	return s
}

// MarshalText is String.
func (f Fault) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// Parse reads a comma-separated list of what[:target]@start[+length], and returns the faults in order of start.
// The seed draws the targets that the list leaves open, and what the mixes "random" and "brief" stand for. A mix fills
// the workload's span, unless it is given a start or a length like any fault.
func Parse(list string, seed uint64, members int, w *workload.Workload) ([]Fault, error) {
	if strings.TrimSpace(list) == "" {
		return nil, nil
	}
	d := newGenerator(seed, members, w)
	var faults []Fault
	for item := range strings.SplitSeq(list, ",") {
		some, err := d.parse(strings.TrimSpace(item))
		if err != nil {
			return nil, fmt.Errorf("fault %q: %w", item, err)
		}
		faults = append(faults, some...)
	}
	return inOrder(faults), nil
}

func inOrder(faults []Fault) []Fault {
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return faults
}

func (d generator) parse(item string) ([]Fault, error) {
	what, when, timed := strings.Cut(item, "@")
	mix := mixes[what]
	if mix != nil && !timed {
		return mix(d, 0, d.load.Span()), nil
	}
	name, target, aimed := strings.Cut(what, ":")
	f := Fault{Kind: Kind(name)}
	if mix == nil && !slices.Contains(Kinds, f.Kind) {
		return nil, fmt.Errorf("unknown kind: use random, brief or one of %v", Kinds)
	}
	if f.Kind == HalveUplink && d.load.Racks.Hosts == 0 {
		return nil, errors.New("the workload has no racks")
	}
	var err error
	f.Start, f.Length, err = ParseTimes(when)
	if err != nil {
		return nil, err
	}
	switch {
	case mix != nil:
		return mix(d, f.Start, cmp.Or(f.Length, d.load.Span()-f.Start)), nil
	case aimed:
		f.Target, err = d.parseTarget(f.Kind, target)
	default:
		f.Target = d.target(f.Kind, f.Start)
	}
	return []Fault{f}, err
}

// ParseTimes reads start[+length].
func ParseTimes(when string) (start, length time.Duration, err error) {
	from, lasting, ends := strings.Cut(when, "+")
	if start, err = time.ParseDuration(from); err == nil && ends {
		length, err = time.ParseDuration(lasting)
	}
	if err != nil || start < 0 || ends && length <= 0 {
		return 0, 0, fmt.Errorf("bad time %q: write what@start or what@start+length, as in kill-leader@13s+2s", when)
	}
	return start, length, nil
}

func (d generator) parseTarget(k Kind, text string) (int, error) {
	count := d.load.Hosts
	if k.OnMember() {
		count = d.members
	} else if k == HalveUplink {
		count = d.load.Racks.Count(d.load.Hosts)
	} else if !k.OnAgent() {
		return 0, fmt.Errorf("%s takes no target", k)
	}
	target, err := strconv.Atoi(text)
	if err != nil || target < 0 || target >= count {
		return 0, fmt.Errorf("target %q is not a number from 0 to %d", text, count-1)
	}
	return target, nil
}
