package runbench

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// A Cut is a time in which some hosts, such as a rack's, reached each other and nothing else. It is injected from outside,
// in a run on many machines. It excuses only the flows that cross it.
type Cut struct {
	Hosts         []coflow.Host
	Start, Length time.Duration
}

// ParseCut reads FIRST-LAST@START+LENGTH, for a run of so many hosts.
func ParseCut(text string, hosts int) (cut Cut, err error) {
	which, when, _ := strings.Cut(text, "@")
	from, to, _ := strings.Cut(which, "-")
	first, badFirst := strconv.Atoi(from)
	last, badLast := strconv.Atoi(to)
	cut.Start, cut.Length, err = fault.ParseTimes(when)
	switch {
	case err != nil || badFirst != nil || badLast != nil || cut.Length == 0:
		return Cut{}, fmt.Errorf("bad cut %q: write first-last@start+length, as in 40-79@20s+10s", text)
	case first > last || last >= hosts || last-first == hosts-1: // The audit would take an empty side for all hosts.
		return Cut{}, fmt.Errorf("bad cut %q: name some, but not all, of the hosts 0 to %d", text, hosts-1)
	}
	for h := first; h <= last; h++ {
		cut.Hosts = append(cut.Hosts, coflow.Host(h))
	}
	return cut, nil
}

func (c Cut) effects(origin coflow.Time, hosts int) []record.Fault {
	leaderless := record.Fault{Name: "cut", Effect: record.AgentCut, Start: origin + c.Start, End: origin + c.Start + c.Length, Hosts: c.Hosts}
	broken := leaderless
	broken.Effect = record.PathBroken
	for h := range coflow.Host(hosts) {
		if !slices.Contains(c.Hosts, h) {
			broken.Peers = append(broken.Peers, h)
		}
	}
	return []record.Fault{leaderless, broken}
}
