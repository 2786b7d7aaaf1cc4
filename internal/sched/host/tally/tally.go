// Package tally keeps what a host knows of how its coflows' connections have ended.
//
// No seal names a coflow's connections, and a program that has written and closed hears nothing more of its bytes. So an
// agent keeps a tally for each coflow, of the connections that it answers for: tunnels at their entrance, and connections
// in place where they were claimed. The tally is only in memory. Package verdict says what the leader makes of it.
package tally

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Coflow is one coflow's tally on this host.
type Coflow struct {
	own    coflow.Tally
	open   int  // connections that have begun, and not ended
	used   bool // There is something to tell of its own connections.
	atExit []exit
}

// An exit has the worst outcome of the tunnels that have come here from one entrance.
type exit struct {
	wire.CoflowTally
	reported bool
}

// Begin counts a connection to which a program may write from now on.
func (c *Coflow) Begin() {
	c.used = true
	c.open++
}

// End undoes Begin. All of the coflow's connections have carried so many bytes by now.
func (c *Coflow) End(carried coflow.Bytes) {
	c.open--
	c.own.Bytes = carried
}

// Open is how many connections have begun, and not ended.
func (c *Coflow) Open() int { return c.open }

// IsClean reports whether every connection that has ended was read to its end.
func (c *Coflow) IsClean() bool { return c.own.Outcome == coflow.Clean }

// Worsen keeps the first cause of the worst outcome, and reports whether that is this one.
func (c *Coflow) Worsen(to coflow.Outcome, cause string) (news bool) {
	if to <= c.own.Outcome {
		return false
	}
	c.own.Outcome, c.own.Cause, c.used = to, causeForJob(cause), true
	return true
}

// WorsenAtExit is Worsen for a tunnel from another host.
func (c *Coflow) WorsenAtExit(id coflow.ID, entrance coflow.Host, to coflow.Outcome, cause string) (news bool) {
	i := slices.IndexFunc(c.atExit, func(e exit) bool { return e.Entrance == entrance })
	if i < 0 {
		i = len(c.atExit)
		c.atExit = append(c.atExit, exit{CoflowTally: wire.CoflowTally{Coflow: id, AtExit: true, Entrance: entrance}})
	}
	e := &c.atExit[i]
	if to <= e.Outcome {
		return false
	}
	e.Outcome, e.Cause, e.reported = to, causeForJob(cause), false
	return true
}

// flowNames matches what errors say of a connection's flows, whose numbers mean nothing to a job.
var flowNames = regexp.MustCompile(`coflow \d+ flow \d+ attempt \d+: (the flow was aborted by its \w+: )?`)

func causeForJob(cause string) string {
	cause = flowNames.ReplaceAllString(cause, "")
	return cmp.Or(strings.ToValidUTF8(cause[:min(len(cause), coflow.MaxCause)], ""), "no reason was given")
}

// Repeat has the whole tally reported again. It returns whether there is anything to tell.
func (c *Coflow) Repeat() (due bool) {
	for i := range c.atExit {
		c.atExit[i].reported = false
	}
	return c.used || len(c.atExit) > 0
}

// IsRoutine reports whether Report has no bad news.
func (c *Coflow) IsRoutine() bool {
	return c.IsClean() && !slices.ContainsFunc(c.atExit, func(e exit) bool { return !e.reported })
}

// Report appends what the leader has yet to hear.
func (c *Coflow) Report(tallies []wire.CoflowTally, id coflow.ID, turnover uint32) []wire.CoflowTally {
	if c.used {
		tallies = append(tallies, wire.CoflowTally{Coflow: id, Tally: c.own, Open: c.open > 0, Turnover: turnover})
	}
	for i := range c.atExit {
		if e := &c.atExit[i]; !e.reported {
			tallies, e.reported = append(tallies, e.CoflowTally), true
		}
	}
	return tallies
}
