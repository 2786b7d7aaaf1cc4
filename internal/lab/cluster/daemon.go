package cluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
)

// A Daemon is a node's process, across all its restarts. It ends when this program does, however that ends.
type Daemon struct {
	Name    string
	LogFile string // takes the output of every start

	pin      func() // if set, pins the thread that forks the process
	mayLeave bool   // an exit with status 0 is no crash
	crash    atomic.Pointer[error]

	mu      sync.Mutex // held from before a process exists until it is current
	current *incarnation
}

// An incarnation lasts from one start of a daemon until that child has been reaped.
type incarnation struct {
	*os.Process
	dismissed atomic.Bool // its end is no crash, whatever its status
	ended     chan struct{}
}

// Start runs a command as the daemon. Any output that the command does not send elsewhere goes to the log.
func (d *Daemon) Start(cmd *exec.Cmd) error {
	log, err := os.OpenFile(d.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	if cmd.Stdout == nil {
		cmd.Stdout = log
	}
	if cmd.Stderr == nil {
		cmd.Stderr = log
	}
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	// In a process group of its own, the child does not get the terminal's Ctrl-C, which the parent acts on.
	cmd.SysProcAttr.Setpgid = true
	DieWithParent(cmd.SysProcAttr)

	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current != nil {
		return fmt.Errorf("%s runs already", d.Name)
	}
	child := &incarnation{ended: make(chan struct{})}
	started := make(chan error)
	go d.supervise(cmd, child, started)
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", d.Name, err)
	}
	child.Process = cmd.Process
	d.current = child
	return nil
}

// supervise starts the child and waits for its end. It keeps its thread meanwhile, since Pdeathsig fires when the thread that forked ends.
// The child inherits the thread's affinity, so the thread is never given back.
func (d *Daemon) supervise(cmd *exec.Cmd, child *incarnation, started chan<- error) {
	runtime.LockOSThread()
	if d.pin != nil {
		d.pin()
	}
	err := cmd.Start()
	started <- err
	if err != nil {
		return
	}
	if err := cmd.Wait(); !child.dismissed.Load() && (err != nil || !d.mayLeave) {
		d.crash.CompareAndSwap(nil, new(fmt.Errorf("%s ended with %v; its log ends:\n%s", d.Name, cmd.ProcessState, logTail(d.LogFile))))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.current = nil
	close(child.ended)
}

func (d *Daemon) running() *incarnation {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.current
}

// PID is the ID of the daemon's process, or 0 while it is down. It waits for a start that is under way.
func (d *Daemon) PID() int {
	if child := d.running(); child != nil {
		return child.Pid
	}
	return 0
}

// Err reports the first time that the daemon ended though nobody asked it to, with the end of its log.
func (d *Daemon) Err() error {
	if err := d.crash.Load(); err != nil {
		return *err
	}
	return nil
}

// Signal sends a signal, unless the daemon is down.
func (d *Daemon) Signal(signal syscall.Signal) {
	if child := d.running(); child != nil {
		_ = child.Signal(signal) // It may have just ended.
	}
}

// Pause returns once every thread of the daemon stands still.
func (d *Daemon) Pause() {
	if child := d.running(); child != nil && child.Signal(syscall.SIGSTOP) == nil {
		awaitStop(child.Pid)
	}
}

// Resume ends a pause.
func (d *Daemon) Resume() { d.Signal(syscall.SIGCONT) }

// Kill returns once the daemon is down.
func (d *Daemon) Kill() { d.End(syscall.SIGKILL) }

// End sends a signal that ends the daemon, and returns once it is down.
func (d *Daemon) End(signal syscall.Signal) {
	d.dismiss(signal)
	d.Wait()
}

func (d *Daemon) dismiss(signal syscall.Signal) {
	if child := d.running(); child != nil {
		child.dismissed.Store(true)
		_ = child.Signal(signal) // It may have ended by itself.
	}
}

// Wait returns once the daemon is down.
func (d *Daemon) Wait() {
	if child := d.running(); child != nil {
		<-child.ended
	}
}

// logTail starts at a panic or a data race if there is one, since their first lines say the most.
func logTail(file string) []byte {
	const size = 3000
	log, _ := os.ReadFile(file)
	from := max(0, len(log)-size)
	for _, mark := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
		if at := bytes.Index(log, []byte(mark)); at >= 0 {
			from = min(from, at)
		}
	}
	return log[from:min(from+size, len(log))]
}
