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

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// oldDiskName is where, in a node's directory, the copy of its disk is kept.
const oldDiskName = "old-disk"

// An activeFault is a fault that has begun and has not been undone. The state of each process is derived from all active
// faults, so faults may overlap.
type activeFault struct {
	fault.Kind
	targets []*process
	noDials bool // See CutLinks.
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

// Inject returns once a fault is in force. The target is a member or a host for the kinds that have one. Undo returns once any
// process that was killed listens again. A fault on an agent hits all agents that share its process. The
// caller injects what the kind does to jobs and to the setup, and calls KeepAgentDisk before a rewind-agent.
func (c *Cluster) Inject(ctx context.Context, kind fault.Kind, target int) (undo func() error, err error) {
	if NeedsFaulty(kind) && !c.options.Faulty {
		return nil, fmt.Errorf("%s needs a cluster that was started with Faulty", kind)
	}
	if kind.OnLeader() {
		if target, err = c.Leader(ctx); err != nil {
			return nil, err
		}
	}
	return c.inForce(c.injectAt(kind, target))
}

// inForce waits until each process that is not paused has taken up its conditions. What a caller did next could otherwise
// slip through a cut.
func (c *Cluster) inForce(undo func() error, err error) (func() error, error) {
	isBehind := func(p *process) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return p.isBehind() && !c.isUnder(p, pauses...)
	}
	deadline := time.Now().Add(answerTimeout)
	for _, p := range c.processes() {
		for ; err == nil && isBehind(p); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				err = fmt.Errorf("%s has not taken up a fault in %v: use a pause, and no signal, to stop it", p.Name, answerTimeout)
			}
		}
	}
	return undo, err
}

// injectAt starts a fault now. Its caller has found the leader, and passes it as the target of the kinds that aim at it.
func (c *Cluster) injectAt(kind fault.Kind, target int) (undo func() error, err error) {
	return c.inject(&activeFault{Kind: kind, targets: c.members}, target)
}

// StopMember is kill-member, after a planned stop.
func (c *Cluster) StopMember(member int) (undo func() error, err error) {
	c.mu.Lock()
	p := c.members[member]
	p.config.Conditions.HandsOver = true
	p.sendConfig()
	p.stop()
	c.mu.Unlock()
	return c.injectAt(fault.KillMember, member)
}

// CutLinks is break-links, and no agent can dial another until it is undone. It needs a cluster that was started with Faulty.
func (c *Cluster) CutLinks() (undo func() error, err error) {
	return c.inForce(c.inject(&activeFault{Kind: fault.BreakLinks, noDials: true}, 0))
}

func (c *Cluster) inject(active *activeFault, target int) (undo func() error, err error) {
	kind := active.Kind
	switch {
	case kind.OnAgent():
		active.targets = []*process{c.agentOf(target)}
	case kind.OnMember() || kind.OnLeader():
		active.targets = []*process{c.members[target]}
	case kind == fault.BreakLinks:
		active.targets = c.agents
	}
	undo = func() error {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.active = slices.DeleteFunc(c.active, func(other *activeFault) bool { return other == active })
		return c.reconcile(active)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.active = append(c.active, active)
	if err := c.reconcile(active); err != nil {
		return nil, err
	}
	switch kind {
	case fault.WipeMember, fault.WipeAgent:
		err = c.replaceDisks(active.targets[0], false)
	case fault.RewindMember, fault.RewindAgent:
		err = c.replaceDisks(active.targets[0], true)
	case fault.KillHost, fault.RebootHost:
		for _, dir := range active.targets[0].config.Dirs {
			err = errors.Join(err, agent.ForgetMemory(dir))
		}
	}
	return undo, err
}

func (c *Cluster) disk(member int) string {
	return filepath.Join(c.members[member].config.Dirs[0], c.Config.Paths.Data)
}

// replaceDisks empties the disks of a process that is down, or puts back what keepDisks has copied.
func (c *Cluster) replaceDisks(p *process, old bool) (err error) {
	for _, dir := range p.config.Dirs {
		disk := filepath.Join(dir, c.Config.Paths.Data)
		if elsewhere, notALink := os.Readlink(disk); notALink == nil { // See moveCoordinators.
			disk = elsewhere
		}
		err = errors.Join(err, os.RemoveAll(disk), os.Mkdir(disk, 0o700))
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
	if pausing && !c.isUnder(p, pauses...) {
		p.Pause()
		defer p.Resume()
	}
	for _, dir := range p.config.Dirs {
		disk := filepath.Join(dir, c.Config.Paths.Data)
		kept := filepath.Join(dir, oldDiskName)
		err = errors.Join(err, os.RemoveAll(kept), os.MkdirAll(disk, 0o700))
		if copying := os.CopyFS(kept, os.DirFS(disk)); !errors.Is(copying, fs.ErrNotExist) { // a temporary file may vanish
			err = errors.Join(err, copying)
		}
	}
	return err
}

func (c *Cluster) isUnder(p *process, kinds ...fault.Kind) bool {
	return slices.ContainsFunc(c.active, func(active *activeFault) bool {
		return slices.Contains(kinds, active.Kind) && slices.Contains(active.targets, p)
	})
}

// reconcile brings the processes in line with the active faults, after one has come or gone.
func (c *Cluster) reconcile(changed *activeFault) error {
	if c.closed {
		return nil
	}
	for _, p := range c.processes() {
		if now := c.conditionsOf(p); !reflect.DeepEqual(now, p.config.Conditions) {
			p.config.Conditions = now
			p.sendConfig()
		}
	}
	var changes errgroup.Group
	for _, p := range changed.targets {
		changes.Go(func() error { return c.reconcileProcess(p) })
	}
	return changes.Wait()
}

// reconcileProcess kills, stops, starts, pauses or resumes one process, as the active faults demand.
func (c *Cluster) reconcileProcess(p *process) error {
	if c.isUnder(p, kills...) {
		p.Kill()
		return nil
	}
	if c.isUnder(p, fault.RestartAgent) {
		p.stop()
		return nil
	}
	if p.PID() == 0 {
		if err := p.start(context.Background()); err != nil {
			return errors.Join(err, c.Err())
		}
	}
	if c.isUnder(p, pauses...) {
		p.Pause()
	} else {
		p.Resume()
	}
	return nil
}

func (c *Cluster) conditionsOf(p *process) conditions {
	now := conditions{
		Cuts: map[string]cut{}, BreakLinks: c.isUnder(p, fault.BreakLinks), LagPlanner: c.isUnder(p, fault.LagPlanner),
		FullDisk: c.isUnder(p, fault.FullDisk), SlowDisk: c.isUnder(p, fault.SlowDisk),
	}
	for _, active := range c.active {
		if active.noDials {
			for _, h := range c.Config.Hosts {
				now.Cuts[h.Address] = cutBoth
			}
		}
		for m, member := range c.Config.Coordinators {
			switch directions := cuts[active.Kind]; {
			case directions == 0:
			case active.Kind == fault.CutLeaderAgents:
				if active.targets[0] == c.members[m] && !p.config.Member {
					now.Cuts[member.Agents] |= directions
				}
			case active.targets[0] == p && active.OnAgent():
				now.Cuts[member.Agents] |= directions
			case active.targets[0] == p && c.members[m] != p:
				now.Cuts[member.Raft] |= directions
				now.Cuts[member.API] |= directions
			case active.targets[0] == c.members[m] && p.config.Member && c.members[m] != p:
				now.Cuts[member.Raft] |= directions.mirrored()
				now.Cuts[member.API] |= directions.mirrored()
			}
		}
	}
	return now
}

// An Injection is a fault as it really happened.
type Injection struct {
	Planned  fault.Fault
	Kind     fault.Kind
	Target   int         // the member that led, for the kinds that aim at the leader
	Hosts    []int       // those whose agents were hit
	Led      bool        // the leader was among the members that were hit
	From, To coflow.Time // To is coflow.Never until the fault has been undone
}

func (s Injection) String() string {
	text := string(s.Kind)
	if s.Kind.OnAgent() {
		text += " on " + HostName(s.Target)
	} else if s.Kind == fault.HalveUplink {
		text += " on " + workload.RackName(s.Target)
	} else if s.Kind.OnLeader() || s.Kind.OnMember() {
		text += " on " + MemberName(s.Target)
	}
	if s.To != coflow.Never {
		text += " is over"
	}
	return text
}

// Play carries out faults, with their times counted from origin, until the last is over or ctx ends. It calls notify
// when a fault begins and again when the fault is undone. The first call returns before a killed process is restarted.
func (c *Cluster) Play(ctx context.Context, origin coflow.Time, faults []fault.Fault, notify func(Injection)) error {
	var plays errgroup.Group
	for _, f := range faults {
		plays.Go(func() error {
			if err := c.play(ctx, origin, f, notify); err != nil && ctx.Err() == nil {
				return fmt.Errorf("injecting %v: %w", f, err)
			}
			return nil
		})
	}
	return plays.Wait()
}

func (c *Cluster) play(ctx context.Context, origin coflow.Time, f fault.Fault, notify func(Injection)) (err error) {
	sleepUntil := func(t coflow.Time) bool {
		select {
		case <-time.After(t - clock.Now()):
			return true
		case <-ctx.Done():
			return false
		}
	}
	if f.Kind == fault.RewindMember && sleepUntil(origin+f.Start-fault.RewindBy) {
		if err := c.KeepDisk(f.Target); err != nil {
			return err
		}
	}
	if f.Kind == fault.RewindAgent {
		if err := c.KeepAgentDisk(f.Target); err != nil {
			return err
		}
	}
	if !sleepUntil(origin + f.Start) {
		return nil
	}
	s := Injection{Planned: f, Kind: f.Kind, Target: f.Target, Led: f.Kind.OnLeader() || f.Kind == fault.KillCoordinators, To: coflow.Never}
	switch {
	case f.Kind.OnLeader():
		s.Target, err = c.Leader(ctx)
		if err != nil {
			return err
		}
	case f.Kind.OnMember():
		s.Led = c.leaderNow(ctx) == f.Target
	case f.Kind == fault.LowerCapacity:
		s.Hosts = []int{f.Target}
	case f.Kind.OnAgent():
		for i := range c.agentOf(f.Target).config.Dirs {
			s.Hosts = append(s.Hosts, f.Target-f.Target%c.options.HostsPerProcess+i)
		}
	}
	s.From = clock.Now()
	undo, err := c.injectAt(f.Kind, s.Target)
	if err != nil {
		return err
	}
	notify(s)
	if f.End() == coflow.Never || !sleepUntil(s.From+f.Length) {
		return nil
	}
	err = undo()
	s.To = clock.Now()
	notify(s)
	return err
}
