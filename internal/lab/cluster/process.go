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

// stopTimeout is how long a process may take to leave before it is killed.
const stopTimeout = 20 * time.Second

// answerTimeout is how long a process may take to put its conditions in force.
const answerTimeout = 20 * time.Second

// A process is a coordinator, or some agents, across all restarts.
type process struct {
	argv   []string
	env    []string
	config childConfig
	pin    func() // pins the thread that forks the process

	current atomic.Pointer[incarnation]
	crash   atomic.Pointer[error]
}

// An incarnation lasts from one start of a process until that child has been reaped.
type incarnation struct {
	*os.Process
	control io.WriteCloser // the child's standard input
	killed  atomic.Bool
	ended   chan struct{}

	unanswered atomic.Int64 // the configurations that it has been sent, and has yet to put in force
}

func (c *Cluster) newProcess(member bool, dirs ...string) *process {
	o := c.options
	self, _ := os.Executable() // if it fails, so does the start
	if o.Executable != nil {
		self = o.Executable(filepath.Base(dirs[0]))
	}
	p := &process{
		argv:   []string{self, childArgument, dirs[0]},
		env:    os.Environ(),
		config: childConfig{Member: member, Dirs: dirs, Faulty: o.Faulty, WarmLinks: o.WarmLinks, Record: o.Record},
	}
	if !member && os.Getenv("GOMAXPROCS") == "" {
		// A second thread costs a process of many agents a sixth more processor time, but spares it stalls when several
		// of its ports are busy at once.
		threads := agent.Threads(coflow.Rate(c.Config.Hosts[0].Capacity)*coflow.Rate(len(dirs))) + len(dirs)/16
		p.env = append(p.env, "GOMAXPROCS="+strconv.Itoa(min(threads, runtime.GOMAXPROCS(0))))
	}
	p.pin = c.cores.forAgents(len(c.agents))
	if member {
		p.pin = c.cores.forOthers
	}
	return p
}

func (p *process) dir() string { return p.config.Dirs[0] }

func (p *process) name() string { return filepath.Base(p.dir()) }

func (p *process) pid() int {
	if child := p.current.Load(); child != nil {
		return child.Pid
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
	cmd.Env = p.env
	cmd.Stderr = log
	// In a process group of its own, the child is spared the terminal's Ctrl-C, which the parent acts on.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	DieWithParent(cmd.SysProcAttr)
	child := &incarnation{ended: make(chan struct{})}
	child.control, err = cmd.StdinPipe()
	if err != nil {
		return err
	}
	answers, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	started := make(chan error)
	go p.supervise(cmd, child, started)
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.name(), err)
	}
	p.sendConfig()
	defer context.AfterFunc(ctx, p.kill)()
	if !child.readAnswer(answers) {
		<-child.ended
		return fmt.Errorf("%s did not start", p.name())
	}
	go func() {
		for child.readAnswer(answers) {
		}
	}()
	return nil
}

func (child *incarnation) readAnswer(answers io.Reader) bool {
	n, _ := answers.Read(make([]byte, 1))
	child.unanswered.Add(-int64(n))
	return n > 0
}

// supervise starts the child and waits for its end. It keeps its thread meanwhile, since Pdeathsig fires when the thread that forked ends.
// The child inherits the thread's affinity, so the thread is never given back.
func (p *process) supervise(cmd *exec.Cmd, child *incarnation, started chan<- error) {
	runtime.LockOSThread()
	p.pin()
	if err := cmd.Start(); err != nil {
		started <- err
		return
	}
	child.Process = cmd.Process
	p.current.Store(child)
	started <- nil
	if err := cmd.Wait(); err != nil && !child.killed.Load() {
		p.crash.CompareAndSwap(nil, new(fmt.Errorf("%s ended with %w; its log ends:\n%s", p.name(), err, p.logTail())))
	}
	p.current.Store(nil)
	close(child.ended)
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

// sendConfig sends the child its configuration. A write fails only if the child has ended, which supervise reports.
func (p *process) sendConfig() {
	if child := p.current.Load(); child != nil {
		child.unanswered.Add(1)
		_ = json.NewEncoder(child.control).Encode(p.config)
	}
}

// isBehind reports whether the process lives under other conditions than it was last sent.
func (p *process) isBehind() bool {
	child := p.current.Load()
	return child != nil && child.unanswered.Load() > 0
}

func (p *process) kill() {
	if child := p.current.Load(); child != nil {
		child.killed.Store(true)
		_ = child.Kill()
		<-child.ended
	}
}

// pause returns once every thread stands still.
func (p *process) pause() {
	if child := p.current.Load(); child != nil && child.Signal(syscall.SIGSTOP) == nil {
		awaitStop(child.Pid)
	}
}

func (p *process) resume() {
	if child := p.current.Load(); child != nil {
		_ = child.Signal(syscall.SIGCONT)
	}
}

// stop lets the process finish its records. A process that does not exit in time is asked for its stacks, and counts as a crash.
func (p *process) stop() {
	child := p.current.Load()
	if child == nil {
		return
	}
	p.resume()
	child.control.Close()
	defer time.AfterFunc(stopTimeout, func() { _ = child.Signal(syscall.SIGQUIT) }).Stop()
	<-child.ended
}
