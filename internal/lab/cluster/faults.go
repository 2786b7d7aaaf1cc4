package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// oldDiskName is where, in a node's directory, the copy of its disk is kept.
const oldDiskName = "old-disk"

// An injury is a fault in force. What each process should be doing follows from all of them, so faults may overlap.
type injury struct {
	fault.Kind
	victims []*process
}

var (
	pauses = []fault.Kind{fault.PauseLeader, fault.PauseAgent}
	cuts   = map[fault.Kind]cut{
		fault.CutLeader: cutBoth, fault.MuteLeader: cutOut, fault.DeafenLeader: cutIn,
		fault.CutAgent: cutBoth, fault.MuteAgent: cutOut, fault.DeafenAgent: cutIn, fault.CutLeaderAgents: cutBoth,
	}
	kills = []fault.Kind{
		fault.KillLeader, fault.KillCoordinators, fault.KillMember, fault.WipeMember, fault.RewindMember,
		fault.KillAgent, fault.KillHost, fault.RebootHost, fault.WipeAgent, fault.RewindAgent,
	}
)

// NeedsFaulty reports whether a kind of fault works only in a cluster that was started with Faulty.
func NeedsFaulty(kind fault.Kind) bool { return cuts[kind] != 0 || kind == fault.BreakLinks }

// Inject starts a fault now. The target is a member or a host for the kinds that have one. Undo returns once any
// process that was killed listens again. A fault on an agent strikes all that share its process. What the kind
// does to jobs and to the setup is left to the caller, as is KeepAgentDisk before a rewind-agent.
func (c *Cluster) Inject(ctx context.Context, kind fault.Kind, target int) (undo func() error, err error) {
	if NeedsFaulty(kind) && !c.options.Faulty {
		return nil, fmt.Errorf("%s needs a cluster that was started with Faulty", kind)
	}
	if kind.OnLeader() {
		if target, err = c.Leader(ctx); err != nil {
			return nil, err
		}
	}
	return c.strike(kind, target)
}

// strike takes the leader as its target, for the kinds that aim at it.
func (c *Cluster) strike(kind fault.Kind, target int) (undo func() error, err error) {
	in := &injury{Kind: kind, victims: c.members}
	switch {
	case kind.OnAgent():
		in.victims = []*process{c.agentOf(target)}
	case kind.OnMember() || kind.OnLeader():
		in.victims = []*process{c.members[target]}
	case kind == fault.BreakLinks:
		in.victims = c.agents
	}
	undo = func() error {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.active = slices.DeleteFunc(c.active, func(other *injury) bool { return other == in })
		return c.reconcile(in)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.active = append(c.active, in)
	if err := c.reconcile(in); err != nil {
		return nil, err
	}
	switch kind {
	case fault.WipeMember, fault.WipeAgent:
		err = c.replaceDisks(in.victims[0], false)
	case fault.RewindMember, fault.RewindAgent:
		err = c.replaceDisks(in.victims[0], true)
	}
	return undo, err
}

func (c *Cluster) disk(member int) string {
	return filepath.Join(c.members[member].dir(), c.Config.Paths.Data)
}

// replaceDisks empties the disks of a process that is down, or puts back what keepDisks has copied.
func (c *Cluster) replaceDisks(p *process, old bool) (err error) {
	for _, dir := range p.orders.Dirs {
		disk := filepath.Join(dir, c.Config.Paths.Data)
		err = errors.Join(err, os.RemoveAll(disk))
		if old {
			err = errors.Join(err, os.CopyFS(disk, os.DirFS(filepath.Join(dir, oldDiskName))))
		}
	}
	return err
}

// KeepDisk copies a member's disk, for a later rewind-member to go back to. The member stands still meanwhile.
func (c *Cluster) KeepDisk(member int) error { return c.keepDisks(c.members[member], true) }

// KeepAgentDisk copies the disk of a host's agent, for a later rewind-agent to go back to. An agent replaces its files
// whole, so it can go on meanwhile.
func (c *Cluster) KeepAgentDisk(host int) error { return c.keepDisks(c.agentOf(host), false) }

func (c *Cluster) keepDisks(p *process, pausing bool) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if pausing && !c.suffers(p, pauses...) {
		p.pause()
		defer p.resume()
	}
	for _, dir := range p.orders.Dirs {
		disk, kept := filepath.Join(dir, c.Config.Paths.Data), filepath.Join(dir, oldDiskName)
		err = errors.Join(err, os.RemoveAll(kept), os.MkdirAll(disk, 0o700))
		if copying := os.CopyFS(kept, os.DirFS(disk)); !errors.Is(copying, fs.ErrNotExist) { // a temporary file may vanish
			err = errors.Join(err, copying)
		}
	}
	return err
}

func (c *Cluster) suffers(p *process, kinds ...fault.Kind) bool {
	return slices.ContainsFunc(c.active, func(in *injury) bool {
		return slices.Contains(kinds, in.Kind) && slices.Contains(in.victims, p)
	})
}

// reconcile brings the processes in line with the active injuries, after one has come or gone.
func (c *Cluster) reconcile(changed *injury) error {
	if c.closed {
		return nil
	}
	for _, p := range c.processes() {
		if now := c.conditionsOf(p); !reflect.DeepEqual(now, p.orders.Conditions) {
			p.orders.Conditions = now
			p.tell()
		}
	}
	var changes errgroup.Group
	for _, p := range changed.victims {
		changes.Go(func() error { return c.settle(p) })
	}
	return changes.Wait()
}

func (c *Cluster) settle(p *process) error {
	if c.suffers(p, kills...) {
		p.kill()
		return nil
	}
	if c.suffers(p, fault.RestartAgent) {
		p.stop()
		return nil
	}
	if p.pid() == 0 {
		if err := p.start(context.Background()); err != nil {
			return errors.Join(err, c.Err())
		}
	}
	if c.suffers(p, pauses...) {
		p.pause()
	} else {
		p.resume()
	}
	return nil
}

func (c *Cluster) conditionsOf(p *process) conditions {
	now := conditions{
		Cuts: map[string]cut{}, BreakLinks: c.suffers(p, fault.BreakLinks), LagPlanner: c.suffers(p, fault.LagPlanner),
		FullDisk: c.suffers(p, fault.FullDisk), SlowDisk: c.suffers(p, fault.SlowDisk),
	}
	for _, in := range c.active {
		for m, member := range c.Config.Coordinators {
			switch ways := cuts[in.Kind]; {
			case ways == 0:
			case in.Kind == fault.CutLeaderAgents:
				if in.victims[0] == c.members[m] && !p.orders.Member {
					now.Cuts[member.Agents] |= ways
				}
			case in.victims[0] == p && in.OnAgent():
				now.Cuts[member.Agents] |= ways
			case in.victims[0] == p && c.members[m] != p:
				now.Cuts[member.Raft] |= ways
				now.Cuts[member.API] |= ways
			case in.victims[0] == c.members[m] && p.orders.Member && c.members[m] != p:
				now.Cuts[member.Raft] |= ways.mirrored()
				now.Cuts[member.API] |= ways.mirrored()
			}
		}
	}
	return now
}

// A Strike is a fault as it really happened.
type Strike struct {
	Planned  fault.Fault
	Kind     fault.Kind
	Target   int         // the member that led, for the kinds that aim at the leader
	Hosts    []int       // those whose agents were hit
	Led      bool        // the leader was among the members that were hit
	From, To coflow.Time // To is coflow.Never until the fault has been undone
}

func (s Strike) String() string {
	text := string(s.Kind)
	if s.Kind.OnAgent() {
		text += " on " + HostName(s.Target)
	} else if s.Kind.OnLeader() || s.Kind.OnMember() {
		text += " on " + MemberName(s.Target)
	}
	if s.To != coflow.Never {
		text += " is over"
	}
	return text
}

// Play carries out faults, with their times counted from origin, until the last is over or ctx ends. It tells of each
// when it begins and again when it is undone. Before a process is started again, tell has returned for its death.
func (c *Cluster) Play(ctx context.Context, origin coflow.Time, faults []fault.Fault, tell func(Strike)) error {
	var plays errgroup.Group
	for _, f := range faults {
		plays.Go(func() error {
			if err := c.play(ctx, origin, f, tell); err != nil && ctx.Err() == nil {
				return fmt.Errorf("injecting %v: %w", f, err)
			}
			return nil
		})
	}
	return plays.Wait()
}

func (c *Cluster) play(ctx context.Context, origin coflow.Time, f fault.Fault, tell func(Strike)) (err error) {
	reach := func(t coflow.Time) bool {
		select {
		case <-time.After(t - clock.Now()):
			return true
		case <-ctx.Done():
			return false
		}
	}
	if f.Kind == fault.RewindMember && reach(origin+f.Start-fault.RewindBy) {
		if err := c.KeepDisk(f.Target); err != nil {
			return err
		}
	}
	if f.Kind == fault.RewindAgent {
		if err := c.KeepAgentDisk(f.Target); err != nil {
			return err
		}
	}
	if !reach(origin + f.Start) {
		return nil
	}
	s := Strike{Planned: f, Kind: f.Kind, Target: f.Target, Led: f.Kind.OnLeader() || f.Kind == fault.KillCoordinators, To: coflow.Never}
	switch {
	case f.Kind.OnLeader():
		if s.Target, err = c.Leader(ctx); err != nil {
			return err
		}
	case f.Kind.OnMember():
		s.Led = c.leaderNow(ctx) == f.Target
	case f.Kind == fault.LowerCapacity:
		s.Hosts = []int{f.Target}
	case f.Kind.OnAgent():
		for i := range c.agentOf(f.Target).orders.Dirs {
			s.Hosts = append(s.Hosts, f.Target-f.Target%c.options.HostsPerProcess+i)
		}
	}
	s.From = clock.Now()
	undo, err := c.strike(f.Kind, s.Target)
	if err != nil {
		return err
	}
	tell(s)
	if f.End() == coflow.Never || !reach(s.From+f.Length) {
		return nil
	}
	err = undo()
	s.To = clock.Now()
	tell(s)
	return err
}
