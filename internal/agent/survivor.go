package agent

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Two kinds of socket take a program's word while the agent stands still: a tunnel's port accepts connections, and a pool's
// own connection takes orders to move. What is in them would die with a killed agent. So the agent gives copies of them to
// its survivor, a small process that does nothing until the agent has died. It then looks into the sockets, writes what it
// has found to a file beside the ledger, and exits. Package tunnel has its code.
//
// An exit also gives it the servers' sockets of bindings that stand still, since only a look after the death shows all that a server wrote.
//
// If the survivor dies too, the next agent assumes the worst. A port's tally stays open. A pool may have been moved to any
// coflow of its tenants, so their records count as lost.

// SurvivorName is the survivor's argument 0, and argument 1 is its agent's process ID. Its file 3 brings Watches, and it
// writes its Findings to file 4, from FindingsOffset on.
const SurvivorName = "shufflefair-survivor"

// FindingsOffset is the length of the findings file's first page, in which the agent lists the tenants that have pools.
// The agent and its survivor share a lock on the file.
const FindingsOffset = 4096

const (
	// SurvivorPatience is how long an agent waits for the last one's survivor, which is then done without.
	SurvivorPatience = 3 * time.Second
	// watchPatience is how long a connection waits for a survivor that takes no messages, which is then replaced.
	watchPatience = 500 * time.Millisecond
	// survivorPause lies between the starts of two survivors.
	survivorPause = 250 * time.Millisecond
	// offerPause is the time that a new survivor gets to take the ports which have filled its socket.
	offerPause = 20 * time.Millisecond
)

// allTenants stands for a list of tenants that is not known.
var allTenants = []coflow.Tenant{wire.OtherTenants}

// A Watch is a message to the survivor. It brings a socket, or else withdraws the socket that came with its ID.
// One with no ID says that the survivor has been given all pools.
type Watch struct {
	ID      uint64
	Port    *host.SavedTally `json:",omitempty"` // the tally that counts a port; nil for a pool
	Owner   *uint32          `json:",omitempty"` // the only user who may connect to that port, or nil
	Tenants []coflow.Tenant  `json:",omitempty"` // those for which a pool has opened a connection
	Binding coflow.FlowID    `json:",omitempty"` // for a server's socket, the binding's forward flow
}

// Findings are what a survivor has found in its agent's sockets.
type Findings struct {
	IdlePorts  []host.SavedTally // one for each port in which no connection was waiting
	Moves      []string          // the tickets of the moves that the agent had not recorded
	AllMovesOf []coflow.Tenant   // Moves lacks none from these tenants' pools.
	Accounts   []ExitAccount     `json:",omitempty"` // one for each server's socket that had not been reset
}

// A survivor is the agent's side of that process.
type survivor struct {
	findings *os.File // nil if there is no place for it, nor then for the ledger
	process  atomic.Pointer[survivorProcess]
	lastID   atomic.Uint64

	idlePorts map[*Connection]syscall.RawConn // The agent's lock guards it.

	mu      sync.Mutex // is never taken under the agent's lock
	pools   map[*PoolWatch]bool
	tenants map[coflow.Tenant]int // how many pools each has
	kept    bool                  // keepSurvivor has begun.
}

type survivorProcess struct {
	*os.Process
	watches *net.UnixConn
	ended   chan struct{}
	lacks   []*Connection // the idle ports that it has yet to be given; the agent's lock guards it
}

// inherit takes over the findings of the last agent's survivor. It follows restoreLedger, and precedes the first report.
func (a *Agent) inherit() {
	a.survivor.pools, a.survivor.tenants = map[*PoolWatch]bool{}, map[coflow.Tenant]int{}
	a.survivor.idlePorts = map[*Connection]syscall.RawConn{}
	if !a.ledger.inMemory { // No agent trusts its predecessor's records then.
		return
	}
	file, hadPools, found := openFindings(a.ledger.path + findingsSuffix)
	a.survivor.findings = file
	now := clock.Now()
	a.core.SettlePorts(now, found.IdlePorts)
	a.accounts.add(found.Accounts...)
	for _, text := range found.Moves {
		if t, err := a.node.Trust.CheckTicket(text, time.Time{}); err == nil { // It may have expired only since.
			a.core.Lose(now, t, "its agent died before it had read the order to move a pooled connection there")
		}
	}
	doubted := slices.DeleteFunc(slices.Clone(hadPools), func(t coflow.Tenant) bool { return slices.Contains(found.AllMovesOf, t) })
	if file != nil && file.Truncate(FindingsOffset) != nil { // No port may be settled twice.
		doubted = allTenants
	}
	if len(doubted) > 0 {
		a.log.Warn("the last agent died with pools open, whose orders are lost; their tenants' coflows fail if they may have had connections here", "tenants", doubted)
		a.doubtTenants(now, doubted)
	}
	if len(hadPools) > 0 || len(found.Accounts) > 0 {
		a.writeLedger()
	}
	_ = a.survivor.noteTenants() // PoolWatch.Add finds out if this fails.
}

// openFindings waits until the last survivor has exited, and returns the locked file with what it holds.
func openFindings(path string) (file *os.File, hadPools []coflow.Tenant, found Findings) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, allTenants, found
	}
	lock := func() error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }
	for began := time.Now(); lock() == syscall.EWOULDBLOCK && time.Since(began) < SurvivorPatience; {
		time.Sleep(time.Millisecond)
	}
	stuck := lock() == syscall.EWOULDBLOCK
	text, err := io.ReadAll(file)
	page := text[:min(len(text), FindingsOffset)]
	if list := bytes.TrimRight(page, "\x00"); err != nil || len(list) > 0 && json.Unmarshal(list, &hadPools) != nil {
		hadPools = allTenants
	}
	if stuck { // Whatever it writes later goes to a file that nobody reads.
		file.Close()
		if err != nil || os.WriteFile(path+".new", page, 0o600) != nil || os.Rename(path+".new", path) != nil {
			return nil, allTenants, found
		}
		return openFindings(path)
	}
	if json.Unmarshal(text[len(page):], &found) != nil {
		found = Findings{}
	}
	return file, hadPools, found
}

// noteTenants writes the first page, which no kill can tear.
func (s *survivor) noteTenants() error {
	if s.findings == nil {
		return nil
	}
	list, _ := json.Marshal(slices.Collect(maps.Keys(s.tenants))) // Numbers cannot fail to encode.
	if len(list) > FindingsOffset {
		list, _ = json.Marshal(allTenants)
	}
	_, err := s.findings.WriteAt(append(list, make([]byte, FindingsOffset-len(list))...), 0)
	return err
}

// startSurvivor starts the first survivor, unless that has been done.
func (a *Agent) startSurvivor() {
	s := &a.survivor
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.kept && s.findings != nil {
		s.kept = true
		go a.keepSurvivor(a.startSurvivorLocked())
	}
}

// keepSurvivor replaces each survivor that ends, or that is nil because it could not be started, until the agent stops.
func (a *Agent) keepSurvivor(p *survivorProcess) {
	for {
		if p != nil {
			for !a.offerLackingPorts(p) && a.survivor.process.Load() == p && a.pause(offerPause) {
			}
			<-p.ended
		}
		if !a.pause(survivorPause) {
			return
		}
		a.survivor.mu.Lock()
		p = a.startSurvivorLocked()
		a.survivor.mu.Unlock()
	}
}

func (a *Agent) startSurvivorLocked() *survivorProcess {
	if a.ctx.Err() != nil {
		return nil
	}
	p, err := a.survivor.start()
	if err != nil {
		a.peerLimiter.Refuse("cannot start a survivor; if this agent is killed, coflows may fail that have lost nothing", "", err)
		return nil
	}
	a.mu.Lock()
	p.lacks = slices.Collect(maps.Keys(a.survivor.idlePorts))
	a.mu.Unlock()
	a.offerLackingPorts(p)
	return p
}

// offerLackingPorts reports whether the survivor has taken them all. Its socket holds only a few hundred messages.
func (a *Agent) offerLackingPorts(p *survivorProcess) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for ; len(p.lacks) > 0; p.lacks = p.lacks[1:] {
		c := p.lacks[0]
		if listener, idle := a.survivor.idlePorts[c]; idle && !c.offerPortLocked(listener) {
			return false
		}
	}
	p.lacks = nil
	return true
}

// start starts a process, and gives it the pools.
func (s *survivor) start() (*survivorProcess, error) {
	near, far, err := socketPairOf(syscall.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	defer far.Close()
	farFile, err := far.File()
	if err != nil {
		near.Close()
		return nil, err
	}
	defer farFile.Close()
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{SurvivorName, strconv.Itoa(os.Getpid())}, Dir: "/",
		Env: []string{"GOMAXPROCS=1"}, ExtraFiles: []*os.File{farFile, s.findings}, SysProcAttr: survivorAttributes(),
	}
	if err := cmd.Start(); err != nil {
		near.Close()
		return nil, err
	}
	p := &survivorProcess{Process: cmd.Process, watches: near, ended: make(chan struct{})}
	s.process.Store(p)
	go func() {
		_ = cmd.Wait() // It ends only if it is killed, or has run out of files.
		s.dismiss(p)
		close(p.ended)
	}()
	for pool := range s.pools {
		s.send(pool.watch, pool.orders)
	}
	s.send(Watch{}, nil)
	return p, nil
}

func (s *survivor) dismiss(p *survivorProcess) {
	_ = p.Kill() // It may have gone already.
	s.process.CompareAndSwap(p, nil)
	p.watches.Close()
}

// send dismisses a survivor that does not take a message, since its findings would be wrong. The socket may be nil.
func (s *survivor) send(w Watch, socket syscall.RawConn) {
	p := s.process.Load()
	if p == nil {
		return
	}
	text, _ := json.Marshal(w) // Plain data cannot fail to encode.
	p.watches.SetWriteDeadline(time.Now().Add(watchPatience))
	var err error
	if socket == nil {
		_, err = p.watches.Write(text)
	} else if closed := socket.Control(func(fd uintptr) {
		_, _, err = p.watches.WriteMsgUnix(text, syscall.UnixRights(int(fd)), nil)
	}); closed != nil {
		return
	}
	if err != nil {
		s.dismiss(p)
	}
}

// offer is a send that never waits. It reports whether the survivor will get it.
func (s *survivor) offer(w Watch, socket syscall.RawConn) bool {
	p := s.process.Load()
	if p == nil {
		return false
	}
	text, _ := json.Marshal(w)        // as in send
	raw, _ := p.watches.SyscallConn() // It fails only for a nil connection.
	err := errors.ErrUnsupported
	raw.Control(func(to uintptr) {
		socket.Control(func(fd uintptr) {
			err = syscall.Sendmsg(int(to), text, syscall.UnixRights(int(fd)), nil, syscall.MSG_DONTWAIT)
		})
	})
	return err == nil
}

func (s *survivor) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.process.Load(); p != nil {
		s.dismiss(p)
	}
	if s.findings != nil {
		s.findings.Close()
	}
}

// A PoolWatch has the survivor look into a pool's socket. From its first Add until Close, no order may be taken out of that
// socket before AwaitLedger has followed it.
type PoolWatch struct {
	agent  *Agent
	orders syscall.RawConn
	watch  Watch
}

// WatchPool does nothing until a tenant is added.
func (a *Agent) WatchPool(orders syscall.RawConn) *PoolWatch {
	return &PoolWatch{a, orders, Watch{ID: a.survivor.lastID.Add(1)}}
}

// Add must have succeeded before the pool has a connection of the tenant.
func (w *PoolWatch) Add(tenant coflow.Tenant) error {
	if slices.Contains(w.watch.Tenants, tenant) {
		return nil
	}
	s := &w.agent.survivor
	if s.findings == nil && w.agent.ledger.inMemory {
		return errors.New("it could not open the file for that when it started")
	}
	w.agent.startSurvivor()
	s.mu.Lock()
	defer s.mu.Unlock()
	more := Watch{ID: w.watch.ID, Tenants: append(slices.Clone(w.watch.Tenants), tenant)}
	s.send(more, w.orders)
	s.pools[w] = true
	s.tenants[tenant]++
	if err := s.noteTenants(); err != nil {
		s.forget(tenant)
		return err
	}
	w.watch = more
	return nil
}

// Close must come before the pool's socket is closed.
func (w *PoolWatch) Close() {
	s := &w.agent.survivor
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.pools[w] {
		return
	}
	delete(s.pools, w)
	for _, tenant := range w.watch.Tenants {
		s.forget(tenant)
	}
	_ = s.noteTenants() // A tenant that stays listed errs on the safe side.
	s.send(Watch{ID: w.watch.ID}, nil)
}

func (s *survivor) forget(tenant coflow.Tenant) {
	s.tenants[tenant]--
	if s.tenants[tenant] == 0 {
		delete(s.tenants, tenant)
	}
}

// AwaitLedger returns once the next agent would know of every connection that has begun.
func (a *Agent) AwaitLedger() {
	if !a.ledger.inMemory {
		return
	}
	a.mu.Lock()
	written := a.ledger.next
	a.mu.Unlock()
	clock.Wake(a.ledger.wake)
	select {
	case <-written:
	case <-a.ctx.Done():
	}
}

// BeginPort begins a Connection that stands for a listening port, and calls WatchPort in the same moment.
// The owner is nil if any user may connect.
func (c *Connection) BeginPort(listener syscall.RawConn, owner *uint32) {
	a := c.agent
	a.startSurvivor()
	a.lock()
	defer a.saveTalliesAndUnlock()
	a.core.BeginConnection(a.now, c.counted)
	c.owner = owner
	c.watchPortLocked(listener)
}

// WatchPort says that each connection which has been taken from a port has begun. Until UnwatchPort, the agent's death is then
// a loss only if another waits there.
func (c *Connection) WatchPort(listener syscall.RawConn) {
	c.agent.mu.Lock()
	defer c.agent.mu.Unlock()
	c.watchPortLocked(listener)
}

func (c *Connection) watchPortLocked(listener syscall.RawConn) {
	c.agent.survivor.idlePorts[c] = listener
	if c.watch == 0 {
		c.offerPortLocked(listener)
	}
}

// offerPortLocked keeps the port's ID, so that a survivor which is given it twice settles it once. It returns false if
// the survivor should have the port, and has not taken it.
func (c *Connection) offerPortLocked(listener syscall.RawConn) bool {
	s := &c.agent.survivor
	if tally, counted := c.agent.core.TallyOf(c.counted); counted {
		id := cmp.Or(c.watch, s.lastID.Add(1))
		if !s.offer(Watch{ID: id, Port: &tally, Owner: c.owner}, listener) {
			return false
		}
		c.watch = id
	}
	return true
}

// UnwatchPort must come before a connection is taken from the port.
func (c *Connection) UnwatchPort() {
	a := c.agent
	a.mu.Lock()
	id := c.watch
	c.watch = 0
	delete(a.survivor.idlePorts, c)
	a.mu.Unlock()
	if id != 0 {
		a.survivor.send(Watch{ID: id}, nil)
	}
}

// doubtTenants makes some tenants' records begin now, as all do when the ledger is damaged.
func (a *Agent) doubtTenants(now coflow.Time, tenants []coflow.Tenant) {
	a.ledger.markIncomplete()
	a.core.DoubtTenants(now, tenants)
	a.ledger.since, a.ledger.spared = now, a.core.Spared()
}
