package streams_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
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
		cmd := exec.CommandContext(s.ctx, self, "send", "--quiet", "--to", "h1", "--agent", s.Socket(0))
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

func needExitStatuses(t *testing.T) {
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	var major, minor int
	fmt.Sscanf(string(release), "%d.%d", &major, &minor)
	if major*100+minor < 615 {
		t.Skip("before Linux 6.15, only its parent learns how a process has ended")
	}
}

// QC1. A Python that fails closes the pipe before it exits.
func TestSendEndsAFlowCleanlyOnlyIfItsParentHasNotFailed(t *testing.T) {
	needExitStatuses(t)
	testenv.Need(t, "python3")
	s := newSite(t)
	for ending, whole := range map[string]bool{"sum(range(10**6)); 1 / 0": false, "sys.exit(send.wait())": true} {
		ticket := s.register("ann").Ticket
		parent := `import subprocess, sys; send = subprocess.Popen(sys.argv[1:], 0, stdin=subprocess.PIPE); send.stdin.write(b"part"); sys.stdin.read(); send.stdin.close(); ` + ending
		cmd := s.shell(ticket, fmt.Sprintf(`exec python3 -c '%s' "$0" send --quiet --to h1 --agent %s`, parent, s.Socket(0)))
		input, err := cmd.StdinPipe()
		s.check(err)
		s.check(cmd.Start())
		r := s.receive(s.on(1), ticket, 0)
		_, err = io.ReadFull(r, make([]byte, len("part")))
		s.check(err)
		s.check(input.Close())
		read := <-drain(r)
		if ran := cmd.Wait(); (ran == nil) != whole || (read == nil) != whole {
			t.Errorf("after %q, the parent gave %v and the reader %v", ending, ran, read)
		}
	}
}

func TestSendEndsAFlowCleanlyOnlyIfItsProducerHasNotFailed(t *testing.T) {
	needExitStatuses(t)
	s := newSite(t)
	for ending, whole := range map[string]bool{"kill -9 $$": false, "exit 3": false, "exec >&-; sleep 0.2; exit 2": false, "exit 0": true, "grep none /dev/null || true": true} {
		ticket := s.register("ann").Ticket
		s.expectFlow(ticket, whole, fmt.Sprintf(`sh -c 'printf part; read line; %s' | "$0" send --quiet --to h1 --agent %s`, ending, s.Socket(0)))
	}
}

func TestSendAnswersForItsWholePipeline(t *testing.T) {
	needExitStatuses(t)
	s := newSite(t)
	for ending, whole := range map[string]bool{"kill -9 $$": false, "kill -PIPE $$": true, "exit 0": true} {
		ticket := s.register("ann").Ticket
		s.expectFlow(ticket, whole, fmt.Sprintf(`sh -c 'printf part; read line; %s' | cat | cat | "$0" send --quiet --to h1 --agent %s`, ending, s.Socket(0)))
	}
	for _, pipeline := range []string{ // QF2, QG1
		`timeout 600 sh -c 'printf part; read line; exit 3' | cat | %s`,
		`sh -c 'printf part; read line; exec >&-; sleep 0.5; exit 3' | cat | %s`,
		`upload() { cat | %s; }; sh -c 'printf part; read line; kill -9 $$' | upload`,
		`code=$({ sh -c 'printf part; read line; kill -PIPE $$' | cat | %s 3>&- >/dev/null; echo $?; } 3>&1); exit $code`,
	} {
		s.expectFlow(s.register("ann").Ticket, false, fmt.Sprintf(pipeline, `"$0" send --quiet --to h1 --agent `+s.Socket(0)))
	}
}

// expectFlow runs a script that sends a part, and goes on once its input has ended.
func (s site) expectFlow(ticket string, whole bool, script string) {
	cmd := s.shell(ticket, script)
	input, err := cmd.StdinPipe()
	s.check(err)
	s.check(cmd.Start())
	r := s.receive(s.on(1), ticket, 0)
	_, err = io.ReadFull(r, make([]byte, len("part")))
	s.check(err)
	s.check(input.Close())
	read := <-drain(r)
	if ran := cmd.Wait(); (ran == nil) != whole || (read == nil) != whole {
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

func TestSendSeesAProducerThatDiedBeforeItBegan(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U2", Symptom: "a clean end", Parallel: true}) {
		return
	}
	s := newSite(t)
	ticket := s.register("ann").Ticket
	cmd := s.shell(ticket, `sh -c 'printf part; kill -9 $$' | (sleep 3; exec "$0" send --quiet --to h1 --agent `+s.Socket(0)+")")
	s.check(cmd.Start())
	read := <-drain(s.receive(s.on(1), ticket, 0))
	if sent := cmd.Wait(); read == nil {
		t.Errorf("the reader got a clean end, and send gave %v", sent)
	}
}

func TestSendIgnoresTheFailureOfWhatFeedsItsLoop(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "QH5", Symptom: "has exited with 1", Parallel: true}) {
		return
	}
	needExitStatuses(t)
	s := newSite(t)
	s.expectFlow(s.register("ann").Ticket, true,
		`sh -c 'echo part; read line; exit 1' | while read name; do (printf $name; read next || true) | "$0" send --quiet --to h1 --agent `+s.Socket(0)+"; done")
}
