package coordinator

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
	"github.com/shufflefair/shufflefair/internal/sys/note"
)

// The only member of a cluster starts without asking anybody. If the cluster has grown and that member's machine is then
// rolled back whole, it does so again, since nothing on it tells of the others. That cannot be prevented, so it is made
// harmless: the ports on which a member has served alone never serve a larger cluster. The old machine then listens where
// no client or agent of that cluster calls. Members do reach it, which is how it learns to stop, so it takes no call from them.
// See journal/decisions/growing-from-one.md.

const lonePortsName = "lone-ports"

// lonePorts is the file that lists the API's and the agents' ports on which this member has served alone.
type lonePorts struct {
	paths []string // see notePaths

	mu    sync.Mutex
	ports []string
}

func (l *lonePorts) find(dirs ...string) {
	l.paths = notePaths(lonePortsName, dirs)
	for _, path := range l.paths {
		text, _ := os.ReadFile(path) // Most members have never been alone.
		l.ports = append(l.ports, parseLonePorts(text)...)
	}
}

// lonePortsFacts are what the file holds.
type lonePortsFacts struct {
	Ports []string `json:"served_alone_on"`
}

// parseLonePorts also reads version 1, which had a port on each line.
func parseLonePorts(text []byte) []string {
	if facts, err := note.Decode[lonePortsFacts](text); err == nil {
		return facts.Ports
	}
	return strings.Fields(string(text))
}

// servingPorts returns the ports on which clients and agents reach this member.
func (c *Coordinator) servingPorts() []string {
	_, api, _ := net.SplitHostPort(c.node.Self.ListenAPI) // Both are bound, and so well formed.
	_, agents, _ := net.SplitHostPort(c.node.Self.ListenAgents)
	return []string{api, agents}
}

// holdsAny reports whether the member has served alone on one of the ports.
func (l *lonePorts) holdsAny(ports []string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(ports, func(port string) bool { return slices.Contains(l.ports, port) })
}

func (l *lonePorts) add(ports []string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.ports, ports))))
	if slices.Equal(all, l.ports) {
		return nil
	}
	l.ports = all
	return writeNote(l.paths, note.Encode(lonePortsFacts{all}))
}

// hasLeftLonePorts reports whether the member has served alone, and now listens elsewhere. Call it before the member runs.
func (c *Coordinator) hasLeftLonePorts() bool {
	return len(c.lonePorts.ports) > 0 && !c.lonePorts.holdsAny(c.servingPorts())
}

// noteIfAlone records the member's ports if its files would let it start alone, and reports whether they would.
func (c *Coordinator) noteIfAlone() bool {
	if !c.replica.MayStartAlone() {
		return false
	}
	if err := c.lonePorts.add(c.servingPorts()); err != nil {
		c.log.Warn("cannot note that this member has served alone: give it other ports before the cluster grows", "error", err)
	}
	return true
}

// checkLonePorts refuses a second member until the first has left the ports on which it has served alone.
func (c *Coordinator) checkLonePorts() error {
	c.noteIfAlone()
	if len(c.replica.Members()) > 1 || !c.lonePorts.holdsAny(c.servingPorts()) {
		return nil
	}
	return fmt.Errorf("%w: %s has served alone on ports %s, and an old copy of its machine would do so again. "+
		"In %s, give it new ports for api and agents, keep its raft address, and list the newcomers under [[coordinators]]. "+
		"Give all nodes and clients that list, restart it and the agents, and add the newcomers then. Nothing is lost",
		replica.ErrRefused, c.node.Self.Name, strings.Join(c.servingPorts(), " and "), c.node.File)
}

// notePaths lists where a note may be, the best place first. Beside the credentials it outlasts the data directory.
func notePaths(name string, dirs []string) (paths []string) {
	for _, dir := range dirs {
		if dir != "" {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

// writeNote writes to the first of the paths that takes it.
func writeNote(paths []string, text []byte) (err error) {
	for _, path := range paths {
		if err = durable.WriteFile(path, text, 0o644); err == nil {
			break
		}
	}
	return err
}
