package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// These are as in the real agent.
const (
	savePeriod        = time.Second            // it writes its state to disk so often
	catchUpPeers      = 16                     // when it starts, it asks so many peers for their directories
	catchUpTimeout    = 700 * time.Millisecond // and waits so long for those that do not answer
	stragglerPatience = 150 * time.Millisecond // or so long after a peer has
	quietStart        = 100 * time.Millisecond // it grants nothing for so long
)

// knownSetup is what an agent knows of the operator's setup. The registry's Setup, which never changes, stands for the
// directory that the coordinators sign, and nil stands for the agent's configuration file.
type knownSetup struct {
	directory      *registry.Setup
	firstDirectory *registry.Setup // that of revision 1, once the agent has had it
	disk           disk
	saving         bool // the directory is newer than the disk, and the agent's timer has yet to write it
	unanswered     int  // questions of an agent that is catching up
}

// A question asks a peer or the members for their directory.
type question struct {
	from  coflow.Host
	death int // which of the host's restarts asks
}

type directoryAnswer struct {
	question
	directory *registry.Setup
	ofPeer    bool
	leased    bool // a lease comes with it, after which the agent waits for nobody else
}

func revisionOf(directory *registry.Setup) uint64 {
	if directory == nil {
		return 0
	}
	return directory.Revision
}

// setup is what the directory says of this host.
func (m *machine) setup() host.Setup {
	if m.directory == nil {
		return host.Setup{Settings: m.settings, Capacity: m.Workload.Link}
	}
	entry, _ := m.directory.Host(m.id)
	return host.Setup{
		Version: wire.SetupVersion{Revision: m.directory.Revision}, Settings: m.directory.Settings.On(entry.Mode), Capacity: cmp.Or(entry.Capacity, m.Workload.Link),
	}
}

// learn adopts a directory if it is newer. The first revision says what the configuration file does, and has the tenants too.
func (m *machine) learn(directory *registry.Setup) {
	if revisionOf(directory) == 1 && m.firstDirectory == nil && m.core != nil {
		m.firstDirectory = directory
		m.learnWeights()
	}
	if revisionOf(directory) <= max(revisionOf(m.directory), 1) {
		return
	}
	m.directory = directory
	if m.core == nil {
		return
	}
	m.core.Learn(m.local, m.setup())
	m.learnWeights()
	m.learnRacks()
	if !m.saving {
		m.saving = true
		m.after(savePeriod-m.now%savePeriod, m.save)
	}
}

func (m *machine) learnWeights() {
	if directory := cmp.Or(m.directory, m.firstDirectory); directory != nil {
		m.core.LearnTenants(m.local, wire.SetupVersion{Revision: directory.Revision}, directory.TenantEntries())
	}
}

func (m *machine) save() {
	m.saving = false
	if m.running() {
		m.disk.directory = m.directory
	}
}

// restart starts the agent from its disk, once it has caught up. Until then it serves nobody, as if it were still down.
func (m *machine) restart() {
	m.directory, m.firstDirectory = m.disk.directory, nil
	q := question{m.id, m.deaths}
	if !fault.Has(m.Faults, fault.LowerCapacity) && !fault.Has(m.Faults, fault.HalveUplink) && len(m.Changes) == 0 { // nobody could tell it anything new
		m.caughtUp(q)
		return
	}
	peers := min(catchUpPeers, m.Workload.Hosts-1)
	for i := range peers {
		m.post(coflow.Host((int(m.id)+1+i)%m.Workload.Hosts), m.now, other, 0).body = q
	}
	if m.mute+m.deaf == 0 {
		m.tellControl(m.hop, q)
	}
	m.unanswered = peers + 1
	m.after(catchUpTimeout, func() { m.caughtUp(q) })
}

func (m *machine) answer(q question) {
	if m.core != nil {
		m.post(q.from, m.now, other, 0).body = directoryAnswer{q, m.directory, true, false}
	}
}

func (c *control) answer(q question) {
	if slices.ContainsFunc(c.members, func(m member) bool { return !m.out() && m.isolated == 0 }) {
		c.tell(q.from, c.hop, directoryAnswer{q, c.registry.Setup(), false, c.leader != nil && !c.leader.isolated()})
	}
}

func (m *machine) hearAnswer(a directoryAnswer) {
	if a.death != m.deaths || m.dead > 0 {
		return
	}
	m.learn(a.directory)
	m.unanswered--
	if m.unanswered == 0 || a.leased {
		m.caughtUp(a.question)
	} else if a.ofPeer {
		m.after(stragglerPatience, func() { m.caughtUp(a.question) })
	}
}

// caughtUp starts the agent. The real one counts its quiet from its own start, and this one from the last one's death,
// which is the least that the real one can keep to.
func (m *machine) caughtUp(q question) {
	switch {
	case q.death != m.deaths || m.dead > 0 || m.core != nil:
	case m.now < m.downSince+quietStart:
		m.agenda.add(m.downSince+quietStart, func() { m.caughtUp(q) })
	default:
		m.start()
		m.disk.directory = m.directory
	}
}
