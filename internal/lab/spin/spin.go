// Package spin keeps cores busy, as the executors on a real host do.
package spin

import (
	"fmt"
	"os/exec"
	"runtime"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// Start runs one spinning process of ordinary priority on each core that this process may use. They end when stop is
// called, which is never nil, or else with this process.
func Start() (stop func(), err error) {
	var spinners []*exec.Cmd
	stop = func() {
		for _, s := range spinners {
			_ = s.Process.Kill() // It fails only if the process has ended.
		}
		for _, s := range spinners {
			_ = s.Wait() // It reports the kill.
		}
	}
	for core := range runtime.NumCPU() {
		s := exec.Command("sh", "-c", "while kill -0 $PPID; do :; done")
		if err := s.Start(); err != nil {
			return stop, fmt.Errorf("keeping the cores busy: %w", err)
		}
		spinners = append(spinners, s)
		cluster.Confine(s.Process.Pid, core, runtime.NumCPU())
	}
	return stop, nil
}
