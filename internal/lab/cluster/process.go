package cluster

import (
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

// A process is a Daemon that runs a coordinator, or some agents, by RunChild.
type process struct {
	Daemon
	argv   []string
	env    []string
	config childConfig

	channel atomic.Pointer[channel] // to the child that was started last
}

// A channel carries configurations to a child.
type channel struct {
	input      io.WriteCloser // the child's standard input
	unanswered atomic.Int64   // the configurations that it has been sent, and has yet to put in force
}

func (c *Cluster) newProcess(member bool, dirs ...string) *process {
	o := c.options
	self, _ := os.Executable() // if it fails, so does the start
	if o.Executable != nil {
		self = o.Executable(filepath.Base(dirs[0]))
	}
	p := &process{
		Daemon: Daemon{Name: filepath.Base(dirs[0]), LogFile: filepath.Join(dirs[0], LogName), mayLeave: true},
		argv:   []string{self, childArgument, dirs[0]},
		env:    append(os.Environ(), "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE")), // The race detector would sleep for a second at each exit.
		config: childConfig{
			Member: member, Dirs: dirs, Faulty: o.Faulty, WarmLinks: o.WarmLinks, Record: o.Record, Prioritize: o.Prioritize, SlowKernel: o.SlowKernel,
		},
	}
	if !member && os.Getenv("GOMAXPROCS") == "" {
		// A second thread costs a process of many agents a sixth more processor time, but spares it stalls when several
		// of its ports are busy at once.
		carried := coflow.Rate(c.Config.Hosts[0].Capacity)*coflow.Rate(len(dirs)) + agent.ThreadRate*coflow.Rate(len(dirs)/16)
		p.env = append(p.env, "GOMAXPROCS="+strconv.Itoa(min(agent.Threads(carried, false), runtime.GOMAXPROCS(0))))
		p.config.RealTimeThreads = min(agent.Threads(carried, true), runtime.GOMAXPROCS(0))
	}
	p.pin = c.cores.forAgents(len(c.agents))
	if member {
		p.pin = c.cores.forOthers
	}
	return p
}

// start returns once the process listens.
func (p *process) start(ctx context.Context) (err error) {
	cmd := exec.Command(p.argv[0], p.argv[1:]...)
	cmd.Env = p.env
	child := new(channel)
	child.input, err = cmd.StdinPipe()
	if err != nil {
		return err
	}
	answers, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	p.channel.Store(child)
	if err := p.Start(cmd); err != nil {
		return err
	}
	p.sendConfig()
	defer context.AfterFunc(ctx, p.Kill)()
	if !child.readAnswer(answers) {
		p.Wait()
		return fmt.Errorf("%s did not start", p.Name)
	}
	go func() {
		for child.readAnswer(answers) {
		}
	}()
	return nil
}

func (child *channel) readAnswer(answers io.Reader) bool {
	n, _ := answers.Read(make([]byte, 1))
	child.unanswered.Add(-int64(n))
	return n > 0
}

// sendConfig sends the child its configuration. A write fails only if the child has ended, which supervise reports.
func (p *process) sendConfig() {
	if p.PID() != 0 {
		child := p.channel.Load()
		child.unanswered.Add(1)
		_ = json.NewEncoder(child.input).Encode(p.config)
	}
}

// isBehind reports whether the process lives under other conditions than it was last sent.
func (p *process) isBehind() bool { return p.PID() != 0 && p.channel.Load().unanswered.Load() > 0 }

// stop lets the process finish its records. A process that does not exit in time is asked for its stacks, and counts as a crash.
func (p *process) stop() {
	if p.PID() == 0 {
		return
	}
	p.Resume()
	p.channel.Load().input.Close()
	defer time.AfterFunc(stopTimeout, func() { p.Signal(syscall.SIGQUIT) }).Stop()
	p.Wait()
}
