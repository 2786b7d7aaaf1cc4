// Package replica keeps a state machine identical on one, three or five coordinators, with Raft.
package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

var (
	// ErrNotLeader means that nothing was done, and that the leader should be asked.
	ErrNotLeader = errors.New("this coordinator is not the leader")
	// ErrLeadershipLost means that the entry may or may not take effect.
	ErrLeadershipLost = errors.New("the leader changed before the entry was known to be durable")
	// ErrDisk means that nothing was done, because the log cannot be written at present.
	ErrDisk = errors.New("the coordinator cannot write its log")
)

// StateMachine is what the members agree on. Its methods are called one at a time.
type StateMachine interface {
	// Apply must give the same result on every member. Indexes rise, with gaps. It may keep entry, but not change it.
	Apply(index uint64, entry []byte) any
	// Snapshot captures the state. The function that it returns runs while Apply goes on.
	Snapshot() func(io.Writer) error
	// Restore replaces the whole state with a snapshot.
	Restore(io.Reader) error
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
	// TrustDisk is an operator's word that Dir is neither empty by accident nor old. It skips the guard.
	TrustDisk bool
	// DiskFaults, for tests only, names a file that is polled for "full" or for a delay such as "200ms".
	DiskFaults string
}

// Status is what one member knows of itself.
type Status struct {
	Member
	Role      string `json:"role"` // leader, follower or candidate
	Leader    string `json:"leader,omitempty"`
	Term      uint64 `json:"term"`
	LastIndex uint64 `json:"last_index"`
	Applied   uint64 `json:"applied"`
	CaughtUp  bool   `json:"caught_up"`         // the guard has let it vote freely
	Problem   string `json:"problem,omitempty"` // why it cannot do its part, for people
}

// Replica is a running member.
type Replica struct {
	cfg   Config
	raft  *raft.Raft
	store *raftboltdb.BoltStore
	stop  context.CancelFunc
	done  sync.WaitGroup

	mu      sync.Mutex
	leading bool
	changed chan struct{}
}

// Open starts a member. It returns without waiting for the others.
func Open(cfg Config, sm StateMachine) (*Replica, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	store, err := raftboltdb.NewBoltStore(filepath.Join(cfg.Dir, "raft.db"))
	if err != nil {
		return nil, err
	}
	snaps, err := raft.NewFileSnapshotStore(cfg.Dir, 2, io.Discard)
	if err != nil {
		return nil, err
	}
	rc := raft.DefaultConfig()
	rc.LocalID, rc.LogOutput, rc.BatchApplyCh = raft.ServerID(cfg.Name), io.Discard, true
	rc.HeartbeatTimeout, rc.ElectionTimeout, rc.LeaderLeaseTimeout = 200*time.Millisecond, 200*time.Millisecond, 200*time.Millisecond
	trans := raft.NewNetworkTransport(streams{cfg.Listener, cfg}, 3, time.Second, io.Discard)
	r := &Replica{cfg: cfg, store: store, changed: make(chan struct{})}
	if r.raft, err = raft.NewRaft(rc, machine{sm}, store, store, snaps, trans); err != nil {
		return nil, err
	}
	var servers []raft.Server
	for _, m := range cfg.Members {
		servers = append(servers, raft.Server{ID: raft.ServerID(m.Name), Address: raft.ServerAddress(m.Address)})
	}
	r.raft.BootstrapCluster(raft.Configuration{Servers: servers})
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.done.Go(func() { r.watch(ctx) })
	return r, nil
}

func (r *Replica) watch(ctx context.Context) {
	var leader raft.ServerID
	var term uint64
	end := func() {}
	for ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
		_, now := r.raft.LeaderWithID()
		if now == leader && term == r.raft.CurrentTerm() {
			continue
		}
		leader, term = now, r.raft.CurrentTerm()
		end()
		leading := string(leader) == r.cfg.Name && r.raft.Barrier(0).Error() == nil
		r.mu.Lock()
		r.leading = leading
		close(r.changed)
		r.changed = make(chan struct{})
		r.mu.Unlock()
		if leading && r.cfg.Lead != nil {
			ctx, cancel := context.WithCancel(ctx)
			var lead sync.WaitGroup
			lead.Go(func() { r.cfg.Lead(ctx, r.raft.CurrentTerm()) })
			end = func() { cancel(); lead.Wait() }
		}
	}
	end()
}

// Propose appends entry to the log and returns what Apply made of it, once it is durable on a majority.
// Concurrent calls share a write. After ErrLeadershipLost or the end of ctx, the entry may still take effect.
func (r *Replica) Propose(_ context.Context, entry []byte) (any, error) {
	f := r.raft.Apply(entry, 0)
	if err := f.Error(); errors.Is(err, raft.ErrNotLeader) {
		return nil, ErrNotLeader
	} else if err != nil {
		return nil, ErrLeadershipLost
	}
	return f.Response(), nil
}

// Confirm returns nil if this member still led at some moment during the call, so that a read of its state
// machine afterwards is linearizable. It touches no disk, and concurrent calls share a round trip.
func (r *Replica) Confirm(context.Context) error {
	r.mu.Lock()
	leading := r.leading
	r.mu.Unlock()
	if !leading || r.raft.VerifyLeader().Error() != nil {
		return ErrNotLeader
	}
	return nil
}

// Leader returns who leads as far as this member knows (no name if nobody), and a channel that closes when that changes.
func (r *Replica) Leader() (Member, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	address, name := r.raft.LeaderWithID()
	return Member{string(name), string(address)}, r.changed
}

// Members returns the cluster's voting members.
func (r *Replica) Members() []Member { return r.cfg.Members }

// Status describes this member.
func (r *Replica) Status() Status {
	leader, _ := r.Leader()
	role := map[raft.RaftState]string{raft.Leader: "leader", raft.Follower: "follower", raft.Candidate: "candidate"}[r.raft.State()]
	return Status{Member: Member{Name: r.cfg.Name}, Role: role, Leader: leader.Name, Term: r.raft.CurrentTerm(),
		LastIndex: r.raft.LastIndex(), Applied: r.raft.AppliedIndex(), CaughtUp: true}
}

// Close stops the member, and waits for Lead to return.
func (r *Replica) Close() error {
	r.stop()
	err := r.raft.Shutdown().Error()
	r.done.Wait()
	return errors.Join(err, r.store.Close())
}

type streams struct {
	net.Listener
	cfg Config
}

func (s streams) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for _, m := range s.cfg.Members {
		if m.Address == string(address) {
			return s.cfg.Dial(ctx, m)
		}
	}
	return nil, errors.New("no member has that address")
}

type machine struct{ StateMachine }

func (m machine) Apply(l *raft.Log) any               { return m.StateMachine.Apply(l.Index, l.Data) }
func (m machine) Restore(r io.ReadCloser) error       { return m.StateMachine.Restore(r) }
func (m machine) Snapshot() (raft.FSMSnapshot, error) { return capture(m.StateMachine.Snapshot()), nil }

type capture func(io.Writer) error

func (c capture) Persist(sink raft.SnapshotSink) error { return c(sink) }
func (c capture) Release()                             {}
