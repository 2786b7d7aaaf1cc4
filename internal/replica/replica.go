// Package replica keeps a state machine identical on one, three or five coordinators.
//
// The consensus is hashicorp/raft's. This package gives it a log that it never waits for (package wal), a transport
// that lets no promise leave before it is on disk (transport.go, serve.go), and a guard against members that have
// lost their memory (guard.go).
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// silence is how long a member goes without hearing from its leader, or a leader from a majority, before it acts.
	silence = 250 * time.Millisecond
	// maxProposals bounds the entries that are in the log and not yet applied.
	maxProposals = 1024
	// snapshotBytes is the most that the log grows between snapshots.
	snapshotBytes = 16 << 20
)

var (
	// ErrNotLeader means that nothing was done, and that the leader should be asked.
	ErrNotLeader = errors.New("this coordinator is not the leader")
	// ErrLeadershipLost means that the entry may or may not take effect.
	ErrLeadershipLost = errors.New("the leader changed before the entry was known to be durable")
	// ErrDisk means that nothing was done, because the log cannot be written at present.
	ErrDisk = errors.New("the coordinator cannot write its log")
	// ErrBusy means that nothing was done, because too many entries wait for the log.
	ErrBusy = errors.New("the coordinator's log is overloaded")
	// ErrRefused means that a change of members or of leader was not attempted, for the reason that follows.
	ErrRefused = errors.New("refused")
)

// StateMachine is what the members agree on. Its methods are called one at a time.
type StateMachine interface {
	// Apply must give the same result for each entry on every member, however the entries are grouped.
	Apply(entries ...Entry) []any
	// Snapshot captures the state. The function that it returns runs while Apply goes on.
	Snapshot() func(io.Writer) error
	// Restore replaces the whole state with a snapshot.
	Restore(io.Reader) error
}

// An Entry is a committed proposal. Indexes rise, with gaps. Its data may be kept, but not changed.
type Entry struct {
	Index uint64
	Data  []byte
}

// Member names a coordinator, and the address at which the others dial it.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// Config describes one member.
type Config struct {
	Cluster string   // a data directory of another cluster is refused
	Name    string   // this member, which must be among Members
	Dir     string   // created if need be
	Members []Member // whom to look for; once the cluster has formed, its own list counts

	// Listener yields connections from other members, and is closed with the Replica. Dial makes them.
	// Both must have checked that the far end is a coordinator of this cluster by the time a read succeeds.
	Listener net.Listener
	Dial     func(ctx context.Context, to Member) (net.Conn, error)

	// Lead runs once for each term that this member leads, when every earlier entry has been applied. Its context
	// ends with the term, and the next call waits for it to return. Propose and Confirm fail between terms.
	Lead func(ctx context.Context, term uint64)

	Logger *slog.Logger
	// TrustDisk is an operator's word that Dir is current. It skips the guard, unless Dir is empty.
	TrustDisk bool
	// BeforeWrite, for tests, runs before each write of the log or a snapshot. It may sleep, or fail the write.
	BeforeWrite func() error

	snapshotBytes int64 // tests lower it
}

// Replica is a running member.
type Replica struct {
	cfg        Config
	dir        *directory
	machine    *machine
	raft       *raft.Raft
	opened     chan struct{} // closed once raft is set, for the library's goroutines, which start sooner
	inbox      chan raft.RPC
	hearing    chan struct{} // holds a token while another member's request is considered
	dialer     *dialer
	guard      guard
	tally      tally
	ballot     ballot
	line       line
	proposals  chan struct{} // holds a token for each call into the library that has not been answered
	abdicating atomic.Bool

	ctx   context.Context // ends with Close
	stop  context.CancelFunc
	tasks sync.WaitGroup
	close func() error

	mu      sync.Mutex
	reign   *reign // nil or ended, unless Propose and Confirm may go ahead
	leader  Member
	changed chan struct{} // closed and replaced when leader changes
}

// Open starts a member, and returns without waiting for the others. A cluster forms when all of Config.Members are
// running and have empty directories.
func Open(cfg Config, sm StateMachine) (*Replica, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	dir, err := openDirectory(cfg)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		cfg:       cfg,
		dir:       dir,
		machine:   &machine{state: sm, beforeWrite: cfg.BeforeWrite},
		opened:    make(chan struct{}),
		inbox:     make(chan raft.RPC),
		hearing:   make(chan struct{}, 1),
		dialer:    newDialer(cfg),
		line:      line{grown: make(chan struct{}, 1)},
		proposals: make(chan struct{}, maxProposals),
		changed:   make(chan struct{}),
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.close = sync.OnceValue(r.shutDown)
	r.raft, err = raft.NewRaft(raftConfig(cfg), r.machine, logStore{dir.log, r}, dir.log, dir.snapshots, &transport{r: r})
	if err != nil {
		r.stop()
		return nil, errors.Join(fmt.Errorf("%s: %w; %s", cfg.Dir, err, mendByEmptying), dir.close())
	}
	close(r.opened)
	r.tasks.Go(r.accept)
	r.tasks.Go(r.feed)
	r.tasks.Go(r.recollect)
	r.tasks.Go(r.watch)
	return r, nil
}

// complete checks the configuration, and fills in its defaults.
func (c *Config) complete() error {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.snapshotBytes = cmp.Or(c.snapshotBytes, snapshotBytes)
	c.Members = sorted(slices.Clone(c.Members))
	if _, ok := find(c.Members, c.Name); !ok {
		return fmt.Errorf("coordinator %q is not among the configured members (%s)", c.Name, names(c.Members))
	}
	for i, m := range c.Members {
		if slices.ContainsFunc(c.Members[:i], func(o Member) bool { return o.Name == m.Name || o.Address == m.Address }) {
			return fmt.Errorf("member %q at %q repeats the name or address of another", m.Name, m.Address)
		}
	}
	return nil
}

// Confirm returns nil if this member still led at some moment during the call, so that a read of its state
// machine afterwards is linearizable. It touches no disk, and concurrent calls share a round trip.
func (r *Replica) Confirm(ctx context.Context) error {
	reign, err := r.reigning()
	if err != nil {
		return err
	}
	began := time.Now()
	// This only prompts heartbeats. Its verdict is not used, because it counts answers to ones that left earlier.
	r.raft.VerifyLeader()
	for {
		voters := r.Members()
		count, changed := r.tally.count(reign.term, voters, func(a answer) bool { return a.asked.After(began) })
		if _, votes := find(voters, r.cfg.Name); votes && count+1 >= majority(len(voters)) {
			return nil
		}
		select {
		case <-changed:
		case <-reign.ctx.Done():
			return ErrNotLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Leader returns who leads as far as this member knows (no name if nobody), and a channel that closes when that changes.
func (r *Replica) Leader() (Member, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leader, r.changed
}

// Close stops the member as abruptly as a crash, and waits for Lead to return. To spare the cluster an election,
// call Transfer first.
func (r *Replica) Close() error { return r.close() }

func (r *Replica) shutDown() error {
	r.stop()
	_ = r.cfg.Listener.Close() // its owner may have closed it already
	r.tasks.Wait()
	for range maxProposals { // a library that has shut down leaves its callers waiting for ever
		r.proposals <- struct{}{}
	}
	err := r.raft.Shutdown().Error()
	r.dialer.close()
	return errors.Join(err, r.dir.close())
}
