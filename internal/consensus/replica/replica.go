// Package replica keeps a state machine identical on one, three or five coordinators.
//
// Package consensus makes every decision. This one is the shell that gives it a clock, a network (transport.go),
// a disk (package wal) and a state machine (apply.go), each on goroutines of its own, so that none waits for another.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

const (
	// snapshotBytes is the most that the log grows between snapshots.
	snapshotBytes = 16 << 20
	// diskRetryPeriod paces the attempts at a write that fails.
	diskRetryPeriod = 50 * time.Millisecond
)

var (
	// ErrNotLeader means that nothing was done, and that the leader should be asked.
	ErrNotLeader = consensus.ErrNotLeader
	// ErrLeadershipLost means that the entry may or may not take effect.
	ErrLeadershipLost = errors.New("the leader changed before the entry was known to be durable")
	// ErrDisk means that nothing was done, because the log cannot be written at present.
	ErrDisk = consensus.ErrDisk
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
	Index   uint64
	Data    []byte
	Decoded any // what its proposer has made of Data, if that is this member and has done so
}

// These are described in package consensus.
type (
	Member   = consensus.Member
	Position = consensus.Position
	Status   = consensus.Status
)

// Config describes one member.
type Config struct {
	Cluster string   // A data directory of another cluster is refused.
	Lineage []byte   // tells the cluster from others of its name, whose backups are refused
	Name    string   // this member, which must be among Members
	Dir     string   // created if need be
	MemoDir string   // another directory, which is not emptied or rolled back with Dir. It takes the consensus.Memo.
	Members []Member // the members to look for. Once the cluster has formed, its own roster counts.

	// Listener yields connections from other members, and is closed with the Replica. Dial makes them.
	// Both must have checked that the far end is a coordinator of this cluster by the time a read succeeds.
	Listener net.Listener
	Dial     func(ctx context.Context, to Member) (net.Conn, error)

	// Lead runs once for each term that this member leads, when every earlier entry has been applied. Its context
	// ends with the term, and the next call waits for it to return. Propose and Confirm fail between terms.
	Lead func(ctx context.Context, term uint64)

	// Vouches, if set, is asked for each heartbeat and append of a term, and must not block. See VouchedFor.
	Vouches func(term uint64) bool

	// WrittenIn returns the protocol of an entry's or a snapshot's data, which is not empty. If it is set, a data directory
	// is refused unless this build speaks the newest protocol in it.
	WrittenIn func(data []byte) compat.Protocol

	Logger *slog.Logger
	// TrustDisk is an operator's word that Dir is current. It skips the guard, unless Dir is empty.
	TrustDisk bool
	// MeansToGrow keeps the only voter from starting until it hears from all of Members, even those that it has removed.
	MeansToGrow bool
	// BeforeWrite, for tests, runs before each write of the log or a snapshot. It may sleep, or fail the write.
	BeforeWrite func() error

	snapshotBytes int64 // Tests lower this.
}

// Replica is a running member.
type Replica struct {
	cfg            Config
	incarnation    uint64
	started        time.Time // The node's clock counts from here.
	dir            *directory
	writes         chan write // The node has at most one write in progress.
	queue          proposalQueue
	applier        applier
	unapplied      atomic.Int64 // proposals that are in the log and not yet answered
	unappliedBytes atomic.Int64
	batchGap       atomic.Int64  // See SetBatchGap.
	sent, received atomic.Uint64 // messages
	metOlder       atomic.Int64  // when a member of an older protocol last called, since started, or 0
	incoming       sync.Map      // from each socket on which a member sends, as a syscall.RawConn, to that member's name

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	close   func() error
	tickNow chan struct{}
	leading chan struct{} // holds a token while Lead runs

	// stepping guards the node and the fields below it. It is never held while waiting. See step.
	stepping  sync.Mutex
	node      *consensus.Node
	tickAt    time.Duration
	disowned  bool // saveDisowned has been called
	links     map[route]*link
	vouchings vouchings
	current   *leadership // nil unless the node leads

	// mu guards what callers read often, so that they need not wait for a step. It is taken after stepping.
	mu      sync.Mutex
	serving *leadership // nil or ended, unless Propose and Confirm may go ahead
	refusal error       // why the node takes no proposals
	leader  Member
	changed chan struct{} // closed and replaced when leader changes
}

// A write is the disk's part of a consensus.Output.
type write struct {
	memo *consensus.Memo
	log  *consensus.Write
}

// Open starts a member, and returns without waiting for the others. A cluster forms when all of Config.Members are
// running and have empty directories.
func Open(cfg Config, sm StateMachine) (*Replica, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	dir, disk, err := openDirectory(cfg)
	if err != nil {
		return nil, err
	}
	if err := cfg.checkDisowned(); err != nil {
		return nil, errors.Join(err, dir.close())
	}
	if err := restore(sm, &disk.Snapshot); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w; %s", cfg.Dir, err, mendByEmptying), dir.close())
	}
	r := &Replica{
		cfg:         cfg,
		incarnation: rand.Uint64() | 1,
		started:     time.Now(),
		dir:         dir,
		writes:      make(chan write, 1),
		queue:       proposalQueue{ready: make(chan struct{}, 1)},
		applier:     applier{state: sm, ready: make(chan struct{}, 1)},
		tickNow:     make(chan struct{}, 1),
		leading:     make(chan struct{}, 1),
		links:       map[route]*link{},
		changed:     make(chan struct{}),
	}
	r.applier.applied.Store(disk.Snapshot.Index)
	r.node = consensus.New(0, consensus.Config{
		Self: cfg.self(), Members: cfg.Members, Incarnation: r.incarnation, TrustDisk: cfg.TrustDisk, Started: r.started,
		Memo: cfg.readMemo(), LostEnd: dir.lostEnd != nil, HasUnread: r.hasUnread,
		// The logs grow alike, so without this jitter all members' disks would be busy with snapshots at once.
		SnapshotBytes: cfg.snapshotBytes - rand.N(cfg.snapshotBytes/4),
	}, disk)
	if dir.lostEnd != nil {
		cfg.Logger.Warn("catching up from the other members", "because", dir.lostEnd)
	}
	if cfg.TrustDisk && disk.Last() != (Position{}) {
		cfg.Logger.Warn("trusting the disk without asking the other members; do not leave this on")
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.close = sync.OnceValue(r.shutDown)
	for _, task := range []func(){r.tick, r.write, r.feed, r.apply, r.accept, r.watch} {
		r.tasks.Go(task)
	}
	return r, nil
}

// complete checks the configuration, and fills in its defaults.
func (c *Config) complete() error {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.snapshotBytes = cmp.Or(c.snapshotBytes, snapshotBytes)
	if !consensus.Includes(c.Members, c.Name) {
		return fmt.Errorf("coordinator %q is not among the configured members (%s)", c.Name, consensus.Names(c.Members))
	}
	for i, m := range c.Members {
		if slices.ContainsFunc(c.Members[:i], func(o Member) bool { return o.Name == m.Name || o.Address == m.Address }) {
			return fmt.Errorf("member %q at %q repeats the name or address of another", m.Name, m.Address)
		}
	}
	c.Members = consensus.Merge(c.Members)
	return nil
}

func (c *Config) self() Member {
	self, _ := consensus.Find(c.Members, c.Name)
	return self
}

// step calls use with the node locked, and then starts whatever the node wants done.
func (r *Replica) step(use func(node *consensus.Node, now time.Duration)) {
	r.stepping.Lock()
	defer r.stepping.Unlock()
	now := time.Since(r.started)
	use(r.node, now)
	for again := true; again; {
		out := r.node.Output()
		for i := range out.Messages {
			r.send(&out.Messages[i])
		}
		if out.Write != nil {
			r.writes <- write{out.Memo, out.Write}
		}
		if state := out.Departure; state != nil && r.ctx.Err() == nil {
			r.tasks.Go(func() { r.saveDeparture(state) })
		}
		if why := r.node.Disowned(); why != nil && !r.disowned && r.ctx.Err() == nil {
			r.disowned = true
			r.tasks.Go(func() { r.saveDisowned(why) })
		}
		r.enqueueApply(out)
		r.followLeadership()
		again = r.current.confirm(r.node, now, out.Confirmed)
	}
	if r.node.Due() < r.tickAt-time.Millisecond {
		clock.Wake(r.tickNow)
	}
}

// look is step for a caller that only reads the node.
func (r *Replica) look(read func(*consensus.Node)) {
	r.stepping.Lock()
	defer r.stepping.Unlock()
	read(r.node)
}

func (r *Replica) tick() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-r.tickNow:
		case <-r.ctx.Done():
			return
		}
		r.step(func(node *consensus.Node, now time.Duration) {
			node.Tick(now)
			r.tickAt = node.Due()
			timer.Reset(r.tickAt - now)
		})
	}
}

func (r *Replica) write() {
	for {
		select {
		case w := <-r.writes:
			failed := func(err error) { r.step(func(node *consensus.Node, _ time.Duration) { node.WriteFailed(err) }) }
			if !r.persist(func() error { return r.save(w) }, failed, diskRetryPeriod) {
				return
			}
			r.step((*consensus.Node).Written)
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *Replica) save(w write) error {
	if err := r.cfg.saveMemo(w.memo); err != nil {
		return err
	}
	err := r.dir.WriteInSteps(w.log, func() (alone bool) {
		r.step(func(node *consensus.Node, now time.Duration) {
			node.WriteAdvanced(now)
			alone = node.IsAlone()
		})
		return alone
	})
	if err != nil {
		return err
	}
	return r.dir.dropDeparture()
}

// persist tries a write until it succeeds, and reports false if the member is closed first.
func (r *Replica) persist(write func() error, failed func(error), period time.Duration) bool {
	for {
		var err error
		if r.cfg.BeforeWrite != nil {
			err = r.cfg.BeforeWrite()
		}
		if err == nil {
			err = write()
		}
		if err == nil {
			return true
		}
		failed(err)
		if !clock.Pause(r.ctx, period) {
			return false
		}
	}
}

// Leader returns who leads as far as this member knows (no name if nobody), and a channel that closes when that changes.
func (r *Replica) Leader() (Member, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leader, r.changed
}

// saveDisowned leaves disownedFile, once there is cause.
func (r *Replica) saveDisowned(why error) {
	r.persist(func() error {
		return durable.WriteFile(filepath.Join(r.cfg.Dir, disownedFile), []byte(why.Error()), 0o600)
	}, func(error) {}, time.Second)
}

// Close stops the member as abruptly as a crash, and waits for Lead to return. To stop gracefully, call Transfer
// and Leave first.
func (r *Replica) Close() error { return r.close() }

func (r *Replica) shutDown() error {
	r.stop()
	_ = r.cfg.Listener.Close() // The listener's owner may have closed it already.
	r.tasks.Wait()
	return r.dir.close()
}
