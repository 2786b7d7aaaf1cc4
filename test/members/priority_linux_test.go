package members

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// V2. An agent that gets no more of the cores than each of its jobs falls seconds behind them.
func TestAnAgentGoesAheadOfJobsWithNoFlag(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if out, _ := exec.Command("nice", "-n", "-10", "nice").Output(); strings.TrimSpace(string(out)) != "-10" {
		t.Skip("this process has a nice value, or may not lower it")
	}
	s := cluster.NewSite(t, 1, 1, "--capacity", "1Gbps", "--tenant", "ads")
	s.Start("h0")
	isFavoured := func() bool {
		attr, err := unix.SchedGetAttr(s.Node("h0").PID(), 0)
		return err == nil && attr.Nice == -10
	}
	if !eventually(time.Minute, isFavoured) {
		t.Error("the agent has not lowered its nice value")
	}
}
