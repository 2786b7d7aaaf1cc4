package agent

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Two kinds of socket take a program's word while the agent stands still: a tunnel's port accepts connections, and a pool's
// own connection takes orders to move. What is in them would die with a killed agent. So the agent gives copies of them to
// its survivor, a small process that does nothing until the agent has died. It then looks into the sockets, writes what it
// has found to a file beside the ledger, and exits. Package tunnel has its code.
//
// If the survivor dies too, the next agent assumes the worst. A port's tally stays open. A pool may have been moved to any
// coflow, so the ledger counts as incomplete.

// SurvivorName is the survivor's argument 0, and argument 1 is its agent's process ID. Its file 3 brings Watches, and it
// writes its Findings to file 4, from FindingsOffset on.
const SurvivorName = "shufflefair-survivor"

// The findings file starts with one byte, which says whether the agent has pools. The agent and its survivor share a lock on it.
const (
	noPools, somePools = '0', '1'
	FindingsOffset     = 1
)

// survivorPatience bounds each wait for a survivor, which is then done without.
const survivorPatience = 3 * time.Second

// A Watch is a message to the survivor. It brings a socket, or else withdraws the socket that came with its ID.
type Watch struct {
	ID   uint64
	Port *host.SavedTally `json:",omitempty"` // the tally that counts a port; nil for a pool
}

// Findings are what a survivor has found in its agent's sockets.
type Findings struct {
	IdlePorts []host.SavedTally // one for each port in which no connection was waiting
	Moves     []string          // the tickets of the moves that the agent had not recorded
	AllMoves  bool              // Moves lacks none.
}

// A survivor is the agent's side of that process.
type survivor struct {
	findings *os.File // nil if there is no place for it, nor then for the ledger
	process  atomic.Pointer[survivorProcess]
	lastID   atomic.Uint64

	mu    sync.Mutex // is never taken under the agent's lock
	pools int
}

type survivorProcess struct {
	*os.Process
	watches *net.UnixConn
}

// inherit takes over the findings of the last agent's survivor. It follows restoreLedger, and precedes the first report.
func (a *Agent) inherit() {
	if !a.ledger.inMemory { // No agent trusts its predecessor's records then.
		return
	}
	file, hadPools, found := openFindings(a.ledger.path + findingsSuffix)
	a.survivor.findings = file
	now := clock.Now()
	a.core.SettlePorts(now, found.IdlePorts)
	for _, text := range found.Moves {
		if t, err := a.node.Trust.CheckTicket(text, time.Time{}); err == nil { // It may have expired only since.
			a.core.Lose(now, t, "its agent died before it had read the order to move a pooled connection there")
		}
	}
	if hadPools && !found.AllMoves {
		a.log.Warn("the last agent died with a pool open, and its survivor has left no word; coflows that may have had connections here fail")
		a.distrustLedger(now)
	}
	if file != nil && file.Truncate(FindingsOffset) != nil { // No port may be settled twice.
		a.distrustLedger(now)
	}
	if hadPools {
		a.writeLedger()
	}
	_ = a.survivor.notePools(noPools) // WatchPool finds out if this fails.
}

// openFindings waits until the last survivor has exited, and returns the locked file with what it holds.
func openFindings(path string) (file *os.File, hadPools bool, found Findings) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, false, found
	}
	lock := func() error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }
	for began := time.Now(); lock() == syscall.EWOULDBLOCK && time.Since(began) < survivorPatience; {
		time.Sleep(time.Millisecond)
	}
	stuck := lock() == syscall.EWOULDBLOCK
	text, err := io.ReadAll(file)
	hadPools = err != nil || len(text) > 0 && text[0] != noPools
	if stuck { // Whatever it writes later goes to a file that nobody reads.
		file.Close()
		if os.WriteFile(path+".new", text[:min(len(text), FindingsOffset)], 0o600) != nil || os.Rename(path+".new", path) != nil {
			return nil, true, found
		}
		return openFindings(path)
	}
	if len(text) <= FindingsOffset || json.Unmarshal(text[FindingsOffset:], &found) != nil {
		found = Findings{}
	}
	return file, hadPools, found
}

func (s *survivor) notePools(mark byte) error {
	if s.findings == nil {
		return nil
	}
	_, err := s.findings.WriteAt([]byte{mark}, 0)
	return err
}

// start starts the process unless it runs. One that missed a pool would wrongly say that it has read all moves.
func (s *survivor) start() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process.Load() != nil || s.pools > 0 || s.findings == nil {
		return nil
	}
	near, far, err := socketPairOf(syscall.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	defer far.Close()
	farFile, err := far.File()
	if err != nil {
		near.Close()
		return err
	}
	defer farFile.Close()
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{SurvivorName, strconv.Itoa(os.Getpid())}, Dir: "/",
		Env: []string{"GOMAXPROCS=1"}, ExtraFiles: []*os.File{farFile, s.findings},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true}, // A signal to the agent's group must not reach it.
	}
	if err := cmd.Start(); err != nil {
		near.Close()
		return err
	}
	p := &survivorProcess{cmd.Process, near}
	s.process.Store(p)
	go func() {
		_ = cmd.Wait() // It ends only if it is killed.
		s.dismiss(p)
	}()
	return nil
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
	p.watches.SetWriteDeadline(time.Now().Add(survivorPatience))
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

// offer is a send that never waits, for a port. It reports whether the survivor will get it.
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
	if p := s.process.Load(); p != nil {
		s.dismiss(p)
	}
	if s.findings != nil {
		s.findings.Close()
	}
}

func (a *Agent) startSurvivor() {
	if err := a.survivor.start(); err != nil {
		a.peerLimiter.Refuse("cannot start a survivor; if this agent is killed, coflows may fail that have lost nothing", "", err)
	}
}

// WatchPool must come before a pool has a connection. Until the result is called, no order may be taken out of the pool's
// socket before AwaitLedger has followed it.
func (a *Agent) WatchPool(orders syscall.RawConn) (closed func(), err error) {
	a.startSurvivor()
	s := &a.survivor
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.notePools(somePools); err != nil {
		return nil, err
	}
	s.pools++
	w := Watch{ID: s.lastID.Add(1)}
	s.send(w, orders)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.send(w, nil)
		s.pools--
		if s.pools == 0 {
			_ = s.notePools(noPools) // A mark that stays errs on the safe side.
		}
	}, nil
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
func (c *Connection) BeginPort(listener syscall.RawConn) {
	a := c.agent
	a.startSurvivor()
	a.lock()
	defer a.saveTalliesAndUnlock()
	a.core.BeginConnection(a.now, c.counted)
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
	s := &c.agent.survivor
	if tally, counted := c.agent.core.TallyOf(c.counted); counted && c.watch == 0 {
		if id := s.lastID.Add(1); s.offer(Watch{ID: id, Port: &tally}, listener) {
			c.watch = id
		}
	}
}

// UnwatchPort must come before a connection is taken from the port.
func (c *Connection) UnwatchPort() {
	if c.watch != 0 {
		c.agent.survivor.send(Watch{ID: c.watch}, nil)
		c.watch = 0
	}
}

// distrustLedger makes this agent's records begin now, as they do when the ledger is damaged.
func (a *Agent) distrustLedger(now coflow.Time) {
	a.ledger.markIncomplete()
	a.ledger.since = now
	a.core.RestoreTallies(now, nil, now)
}
