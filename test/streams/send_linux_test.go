package streams_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Ctrl-C reaches every command of a pipeline. The one before send dies of it, which ends send's input. Here send stands
// still meanwhile, as on a busy machine, and so finds both at once.
func TestAnInterruptedPipelineEndsNoFlowCleanly(t *testing.T) {
	s := newSite(t)
	self, err := os.Executable()
	s.check(err)
	for try := range 20 {
		ticket := s.register("ann").Ticket
		cmd := exec.CommandContext(s.ctx, self, "send", "--quiet", "--trust-input", "--to", "h1", "--agent", s.Socket(0))
		cmd.Env = append(os.Environ(), asBinary+"=1", "SHUFFLEFAIR_TICKET="+ticket)
		input, err := cmd.StdinPipe()
		s.check(err)
		s.check(cmd.Start())
		_, err = input.Write([]byte("part"))
		s.check(err)
		r := s.receive(s.on(1), ticket, 0)
		_, err = io.ReadFull(r, make([]byte, len("part")))
		s.check(err)

		s.check(cmd.Process.Signal(syscall.SIGSTOP))
		for stat := []byte{}; !strings.Contains(string(stat), ") T "); time.Sleep(time.Millisecond) {
			stat, err = os.ReadFile(fmt.Sprintf("/proc/%d/stat", cmd.Process.Pid))
			s.check(err)
		}
		signal := []syscall.Signal{syscall.SIGINT, syscall.SIGTERM}[try%2]
		s.check(cmd.Process.Signal(signal))
		s.check(input.Close())
		s.check(cmd.Process.Signal(syscall.SIGCONT))
		read := <-drain(r)
		if sent := cmd.Wait(); sent == nil || read == nil {
			t.Fatalf("after signal %d, send gave %v and its reader %v, want errors", signal, sent, read)
		}
	}
}

// shell runs a script in which $0 is the program, and which has a coflow's ticket.
func (s site) shell(ticket, script string) *exec.Cmd {
	self, err := os.Executable()
	s.check(err)
	cmd := exec.CommandContext(s.ctx, "sh", "-c", script, self)
	cmd.Env = append(os.Environ(), asBinary+"=1", "SHUFFLEFAIR_TICKET="+ticket)
	return cmd
}

// sendTo is the start of a command line in a script of shell.
func (s site) sendTo() string { return `"$0" send --quiet --to h1 --agent ` + s.Socket(0) }

// U2. The command reads send's own input.
func TestSendEndsAFlowCleanlyOnlyIfItsCommandSucceeds(t *testing.T) {
	s := newSite(t)
	for ending, code := range map[string]int{"kill -9 $$": 137, "kill -PIPE $$": 141, "exit 3": 3, "exec >&-; sleep 0.5; exit 2": 2, "exit 0": 0} {
		s.expectFlow(s.register("ann").Ticket, code, fmt.Sprintf(`exec %s -- sh -c 'printf part; read line; %s'`, s.sendTo(), ending))
	}
	testenv.Need(t, "bash")
	s.expectFlow(s.register("ann").Ticket, 3, s.sendTo()+` -- bash -o pipefail -c '(printf part; read line; exit 3) | cat | cat'`)
}

// QH5.
func TestSendIgnoresTheFailureOfWhatFeedsItsLoop(t *testing.T) {
	s := newSite(t)
	s.expectFlow(s.register("ann").Ticket, 0,
		`sh -c 'echo part; read line; exit 1' | while read name; do `+s.sendTo()+` -- sh -c "printf $name; read next || true"; done`)
}

// U2. Its writer may have died before send began.
func TestSendRefusesAPipeThatItIsNotToldToTrust(t *testing.T) {
	s := newSite(t)
	ticket := s.register("ann").Ticket
	for _, script := range []string{`sh -c 'printf part; kill -9 $$' | %s`, `printf part | %s -`, `printf part | %s /dev/stdin`} {
		cmd := s.shell(ticket, fmt.Sprintf(script, s.sendTo()))
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || !strings.Contains(string(out), "-- COMMAND") {
			t.Errorf("%s exited %d: %s", script, cmd.ProcessState.ExitCode(), out)
		}
	}
	s.expectFlow(ticket, 0, `(printf part; read line) | `+s.sendTo()+" --trust-input") // No refusal has used the flow up.
}

// The command answers SIGTERM with success, and half of its output.
func TestAnInterruptedSendStopsItsCommandAndEndsNoFlowCleanly(t *testing.T) {
	s := newSite(t)
	ticket, stopped := s.register("ann").Ticket, filepath.Join(t.TempDir(), "stopped")
	cmd := s.shell(ticket, fmt.Sprintf(`exec %s -- sh -c 'trap "touch %s; exit 0" TERM; printf part; while :; do sleep 0.05; done'`, s.sendTo(), stopped))
	s.check(cmd.Start())
	r := s.receive(s.on(1), ticket, 0)
	_, err := io.ReadFull(r, make([]byte, len("part")))
	s.check(err)
	s.check(cmd.Process.Signal(syscall.SIGTERM))
	read, sent := <-drain(r), cmd.Wait()
	if _, err := os.Stat(stopped); sent == nil || read == nil || err != nil {
		t.Errorf("send gave %v, its reader %v, and its command's trace %v", sent, read, err)
	}
}

// expectFlow runs a script that sends a part, and goes on once its input has ended. The flow must be whole just if the code is 0.
func (s site) expectFlow(ticket string, code int, script string) {
	cmd := s.shell(ticket, script)
	input, err := cmd.StdinPipe()
	s.check(err)
	s.check(cmd.Start())
	r := s.receive(s.on(1), ticket, 0)
	_, err = io.ReadFull(r, make([]byte, len("part")))
	s.check(err)
	s.check(input.Close())
	read := <-drain(r)
	if ran := cmd.Wait(); cmd.ProcessState.ExitCode() != code || (read == nil) != (code == 0) {
		s.Errorf("%s gave %v, and its reader %v", script, ran, read)
	}
}

func TestRecvEndsThoughItsPipeIsFull(t *testing.T) {
	s := newSite(t)
	for name, end := range map[string]func(*exec.Cmd, *client.Writer){
		"SIGTERM":            func(cmd *exec.Cmd, _ *client.Writer) { s.check(cmd.Process.Signal(syscall.SIGTERM)) },
		"the sender's abort": func(_ *exec.Cmd, w *client.Writer) { w.Abort("the task has failed") },
	} {
		ticket := s.register("ann").Ticket
		output, pipe, err := os.Pipe()
		s.check(err)
		defer output.Close()
		cmd := s.shell(ticket, `exec "$0" recv --quiet --agent `+s.Socket(1))
		cmd.Stdout = pipe
		s.check(cmd.Start())
		s.check(pipe.Close())
		w := s.send(s.on(0), ticket, 0, nil)
		go w.Write(make([]byte, 64<<20))
		_, err = output.Read(make([]byte, 1))
		s.check(err)
		settle()
		end(cmd, w)
		if ended, err := within(20*time.Second, start(cmd.Wait)); !ended || err == nil {
			t.Errorf("after %s, recv has ended: %v, with %v", name, ended, err)
		}
	}
}
