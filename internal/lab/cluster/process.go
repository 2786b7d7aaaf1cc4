package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// LogName is the file, in a node's directory, that takes its output. Agents that share a process use the first one's.
const LogName = "node.log"

// stopPatience is how long a process may take to leave before it is killed.
const stopPatience = 20 * time.Second

// A process is a coordinator, or some agents, through all of its lives.
type process struct {
	argv   []string
	env    []string
	orders orders
	seat   func() // prepares the thread that forks it

	life  atomic.Pointer[life]
	crash atomic.Pointer[error]
}

// A life lasts from one start of a process until it is reaped.
type life struct {
	*os.Process
	control io.WriteCloser // the child's standard input
	killed  atomic.Bool
	ended   chan struct{}
}

func (c *Cluster) newProcess(member bool, dirs ...string) *process {
	o := c.options
	self, _ := os.Executable() // if it fails, so does the start
	p := &process{
		argv:   []string{self, childArgument, dirs[0]},
		env:    os.Environ(),
		orders: orders{Member: member, Dirs: dirs, Faulty: o.Faulty, WarmLinks: o.WarmLinks, Record: o.Record},
	}
	if !member && os.Getenv("GOMAXPROCS") == "" {
		// A second thread costs a crowd a sixth more, but spares it stalls when several of its ports are busy at once.
		threads := agent.Threads(coflow.Rate(c.Config.Hosts[0].Capacity)*coflow.Rate(len(dirs))) + len(dirs)/16
		p.env = append(p.env, "GOMAXPROCS="+strconv.Itoa(min(threads, runtime.GOMAXPROCS(0))))
	}
	if p.seat = c.seats.forAgents(len(c.agents)); member {
		p.seat = c.seats.forOthers
	}
	return p
}

func (p *process) dir() string { return p.orders.Dirs[0] }

func (p *process) name() string { return filepath.Base(p.dir()) }

func (p *process) pid() int {
	if l := p.life.Load(); l != nil {
		return l.Pid
	}
	return 0
}

// start returns once the process listens.
func (p *process) start(ctx context.Context) error {
	log, err := os.OpenFile(filepath.Join(p.dir(), LogName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.argv[0], p.argv[1:]...)
	cmd.Env, cmd.Stderr = p.env, log
	// In a group of its own it is spared the terminal's Ctrl-C, which is the parent's to act on.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	DieWithParent(cmd.SysProcAttr)
	l := &life{ended: make(chan struct{})}
	if l.control, err = cmd.StdinPipe(); err != nil {
		return err
	}
	answers, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	started := make(chan error)
	go p.live(cmd, l, started)
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.name(), err)
	}
	p.tell()
	defer context.AfterFunc(ctx, p.kill)()
	if _, err := answers.Read(make([]byte, 1)); err != nil {
		<-l.ended
		return fmt.Errorf("%s did not start", p.name())
	}
	return nil
}

// live keeps its thread for as long as the child runs, since Pdeathsig fires when the thread that forked ends.
// The child inherits the thread's seat, so the thread is never given back.
func (p *process) live(cmd *exec.Cmd, l *life, started chan<- error) {
	runtime.LockOSThread()
	p.seat()
	if err := cmd.Start(); err != nil {
		started <- err
		return
	}
	l.Process = cmd.Process
	p.life.Store(l)
	started <- nil
	if err := cmd.Wait(); err != nil && !l.killed.Load() {
		p.crash.CompareAndSwap(nil, new(fmt.Errorf("%s ended with %w; its log ends:\n%s", p.name(), err, p.logTail())))
	}
	p.life.Store(nil)
	close(l.ended)
}

// logTail starts at a panic or a data race if there is one, since their first lines say the most.
func (p *process) logTail() []byte {
	const size = 3000
	log, _ := os.ReadFile(filepath.Join(p.dir(), LogName))
	from := max(0, len(log)-size)
	for _, mark := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
		if at := bytes.Index(log, []byte(mark)); at >= 0 {
			from = min(from, at)
		}
	}
	return log[from:min(from+size, len(log))]
}

// tell sends the orders. If it fails the child has ended, and live reports that.
func (p *process) tell() {
	if l := p.life.Load(); l != nil {
		_ = json.NewEncoder(l.control).Encode(p.orders)
	}
}

func (p *process) kill() {
	if l := p.life.Load(); l != nil {
		l.killed.Store(true)
		_ = l.Kill()
		<-l.ended
	}
}

// pause returns once every thread stands still.
func (p *process) pause() {
	if l := p.life.Load(); l != nil && l.Signal(syscall.SIGSTOP) == nil {
		awaitStop(l.Pid)
	}
}

func (p *process) resume() {
	if l := p.life.Load(); l != nil {
		_ = l.Signal(syscall.SIGCONT)
	}
}

// stop lets the process finish its records. One that will not go is asked for its stacks, and counts as a crash.
func (p *process) stop() {
	l := p.life.Load()
	if l == nil {
		return
	}
	p.resume()
	l.control.Close()
	defer time.AfterFunc(stopPatience, func() { _ = l.Signal(syscall.SIGQUIT) }).Stop()
	<-l.ended
}
