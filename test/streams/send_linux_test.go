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
