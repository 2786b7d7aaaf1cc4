package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An Op is something that a client asks of the coordinators.
type Op string

// The operations.
const (
	Register Op = "register" // one attempt, with one answer
	Seal     Op = "seal"
	Cancel   Op = "cancel"
	Get      Op = "get"
	Wait     Op = "wait"
)

// A Result is how a call came back.
type Result string

// The results.
const (
	Answered   Result = "answered"   // with a State; coflow.Unknown stands for "not found"
	Refused    Result = "refused"    // with a Reason, and to no effect
	Errored    Result = "errored"    // visibly, and it may or may not take effect
	Unanswered Result = "unanswered" // it was still waiting at End, when the run stopped
)

// A Call is one request and what came of it. Start is read before it is sent, and End after it returns.
type Call struct {
	Op     Op          `json:"op"`
	Start  coflow.Time `json:"start"`
	End    coflow.Time `json:"end"`
	Result Result      `json:"result"`

	Tenant string    `json:"tenant,omitempty"` // of a Register, or of a Get by name
	Name   string    `json:"name,omitempty"`   // likewise; it is the idempotency key
	Coflow coflow.ID `json:"coflow,omitempty"` // what was asked about, or what a Register got
	Flows  int       `json:"flows,omitempty"`  // a Seal names flows 0 to Flows-1

	// Entrances says that a Register was for connections. Without it the coflow is one of streams.
	Entrances bool `json:"entrances,omitempty"`
	// Attempts has the least attempt that a Seal needs of a flow. Any attempt will do for a flow that is not in it.
	Attempts map[coflow.FlowID]uint32 `json:"attempts,omitempty"`
	// Received says that a Seal passed on the receivers' word that they have all their bytes.
	Received bool `json:"received,omitempty"`
	// AcceptBroken says that a Seal's job has made up for the connections that broke.
	AcceptBroken bool `json:"accept_broken,omitempty"`

	State      coflow.State  `json:"state,omitempty"`
	Sealed     bool          `json:"sealed,omitempty"`  // as a Get showed
	Service    coflow.Bytes  `json:"service,omitempty"` // as a Get or a Wait showed
	Exact      bool          `json:"exact,omitempty"`   // The coflow had ended, and that count was no lower bound.
	Reason     string        `json:"reason,omitempty"`  // for a refusal, an error or a failed coflow
	RetryAfter time.Duration `json:"retry_after,omitempty"`
	// Withheld says that a Get or a Wait showed a state and no count. Service then means nothing.
	Withheld bool `json:"withheld,omitempty"`
	// Delivered says that by End the job had heard that a Seal's flows have all arrived, whatever the Result.
	Delivered bool `json:"delivered,omitempty"`

	// Source is set by LoadHistory. Calls with the same Source were timed by the same clock.
	Source int `json:"-"`
}

// An Effect is what a fault does, as far as the promises care.
type Effect string

// The effects. A fault with two of them is recorded twice.
const (
	AgentKilled  Effect = "agent-killed"
	AgentPaused  Effect = "agent-paused"
	AgentCut     Effect = "agent-cut"   // Hosts reach the coordinators badly or not at all, which excuses no stall
	PathBroken   Effect = "path-broken" // between Hosts and Peers
	PathSlow     Effect = "path-slow"   // a round trip of over 10 ms between Hosts and Peers
	LeaderLost   Effect = "leader-lost" // at Start the leader stopped or lost its majority
	Coordinators Effect = "coordinators"

	// These come with AgentKilled, and say what was lost beside the agent's memory.
	HostKilled  Effect = "host-killed"  // the applications died too
	TasksExited Effect = "tasks-exited" // the tasks that had finished were gone, and the agent was stopped gracefully
	DiskLost    Effect = "disk-lost"    // the agent came back with an empty or an old disk

	RequestsLate    Effect = "requests-late"    // clients and homes reach the coordinators badly
	LeaderIsolated  Effect = "leader-isolated"  // one member, which led at Start, reached no agent
	UplinkHalved    Effect = "uplink-halved"    // it excuses nothing, and halves the slice of a Rack's ports
	CapacityLowered Effect = "capacity-lowered" // it excuses nothing, and a Change says what Hosts were given
)

// LongOutage is the shortest absence of an agent for which its tasks and its peers may give up on it. They wait for a
// minute, and a fault is recorded a little before it bites.
const LongOutage = 55 * time.Second

// A Fault is one that was injected. Start is read just before it is done, and End once it has been undone: for a
// process, when it is serving again. End is coflow.Never if it never was.
type Fault struct {
	Name   string        `json:"name"` // such as kill-leader
	Effect Effect        `json:"effect"`
	Start  coflow.Time   `json:"start"`
	End    coflow.Time   `json:"end"`
	Hosts  []coflow.Host `json:"hosts,omitempty"` // none stands for all
	Peers  []coflow.Host `json:"peers,omitempty"` // likewise
	Rack   int           `json:"rack,omitempty"`
}

// A Stall is a time in which a machine ran nothing, or a path carried nothing, as a probe saw it.
type Stall struct {
	Start coflow.Time   `json:"start"`
	End   coflow.Time   `json:"end"`
	Hosts []coflow.Host `json:"hosts,omitempty"` // those on the machine; none stands for all
	Peer  *coflow.Host  `json:"peer,omitempty"`  // if set, only the path between Hosts and it stalled
}

// A Setting is something that the operator can change while the cluster runs.
type Setting string

// The settings.
const (
	Capacity Setting = "capacity" // of one host's ports, in bytes a second
	Uplink   Setting = "uplink"   // of one rack, likewise
	Weight   Setting = "weight"   // of one tenant
	Slice    Setting = "slice"
	Policy   Setting = "policy" // its value is that of a coflow.Policy
)

// A Change is the operator's. Asked is read before the command is sent, and Committed once a leader has confirmed it or
// a later change of the same setting. Committed is coflow.Never if none has.
type Change struct {
	Setting   Setting     `json:"setting"`
	Host      coflow.Host `json:"host,omitempty"`
	Rack      int         `json:"rack,omitempty"`
	Tenant    string      `json:"tenant,omitempty"`
	Value     float64     `json:"value"`
	Asked     coflow.Time `json:"asked"`
	Committed coflow.Time `json:"committed"`
}

// A History is everything about a run that is not tied to one host. Its methods may be called concurrently, and in
// any order of time.
type History struct {
	mu     sync.Mutex
	Calls  []Call  `json:"calls"`
	Faults []Fault `json:"faults"`
	Stalls []Stall `json:"stalls"`

	Changes []Change `json:"changes,omitempty"`
}

// AddChange notes a change as it is asked for, and returns what notes that it is committed.
func (h *History) AddChange(c Change) (committed func(coflow.Time)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.Committed = coflow.Never
	i := len(h.Changes)
	h.Changes = append(h.Changes, c)
	return func(at coflow.Time) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.Changes[i].Committed = at
	}
}

// AddCall notes a call once it has returned, or been given up on.
func (h *History) AddCall(c Call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Calls = append(h.Calls, c)
}

// AddFault notes a fault once its End is known.
func (h *History) AddFault(f Fault) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Faults = append(h.Faults, f)
}

// StallThreshold is the longest hiccup that the promises must ride out.
const StallThreshold = 100 * time.Millisecond

// UnseenStall is the longest stall that a probe can miss, since it counts only from the end of its nap.
const UnseenStall = StallThreshold + 25*time.Millisecond

// AddStall notes a stall once it is over.
func (h *History) AddStall(s Stall) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Stalls = append(h.Stalls, s)
}

const historySuffix = ".history.gz"

// Save writes the history into dir. Each process that has one saves it under its own name.
func (h *History) Save(dir, name string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	file, err := os.Create(filepath.Join(dir, name+historySuffix))
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(h), zipped.Close(), file.Close())
}

// LoadHistory joins all the histories under dir.
func LoadHistory(dir string) (*History, error) {
	all := new(History)
	return all, Visit(dir, historySuffix, func(r io.Reader) error {
		zipped, err := gzip.NewReader(r)
		if err != nil {
			return err
		}
		return all.read(zipped)
	})
}

func (h *History) read(r io.Reader) error {
	var part History
	if err := json.NewDecoder(r).Decode(&part); err != nil {
		return err
	}
	for i, c := range part.Calls {
		if c.End < c.Start {
			return fmt.Errorf("call %d returns before it starts", i)
		}
		part.Calls[i].Source = len(h.Calls)
	}
	h.Calls = append(h.Calls, part.Calls...)
	h.Faults = append(h.Faults, part.Faults...)
	h.Stalls = append(h.Stalls, part.Stalls...)
	h.Changes = append(h.Changes, part.Changes...)
	return nil
}
