// Package tally keeps what a host knows of one coflow's connections: how many are open, and the worst way in which one has ended.
//
// A program that has written and closed hears nothing more of its bytes, so a loss must reach its job through the leader.
// The tally is only in memory, and proves nothing about connections that it lacks. Package verdict says what the leader makes of it.
package tally

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Coflow is one coflow's tally on this host.
type Coflow struct {
	own  coflow.Tally
	open int  // connections that have begun, and not ended
	told bool // The leader has been told some of it.
}

// Begin counts a connection to which a program may write from now on.
func (c *Coflow) Begin() { c.open++ }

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
	c.own.Outcome, c.own.Cause = to, causeForJob(cause)
	return true
}

// flowNames matches what errors say of a connection's flows, whose numbers mean nothing to a job.
var flowNames = regexp.MustCompile(`coflow \d+ flow \d+ attempt \d+: (the flow was aborted by its \w+: )?`)

func causeForJob(cause string) string {
	cause = flowNames.ReplaceAllString(cause, "")
	return cmp.Or(strings.ToValidUTF8(cause[:min(len(cause), coflow.MaxCause)], ""), "no reason was given")
}

// IsUsed reports whether there is anything to tell. Connections in place that have come and gone between two reports leave nothing.
func (c *Coflow) IsUsed() bool { return c.told || c.open > 0 || c.own != coflow.Tally{} }

// Report returns the whole tally.
func (c *Coflow) Report(id coflow.ID) wire.CoflowTally {
	c.told = true
	return wire.CoflowTally{Coflow: id, Tally: c.own, Open: c.open > 0}
}
