package engines

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// Dask only logs the errors of preloads and of workers' plugins, and would then run its shuffles unscheduled.
func TestAMistakeStopsDaskAtItsStart(t *testing.T) {
	t.Parallel()
	r := newRig(t, false, nil)
	dask := func(host int, setting string, args ...string) *cluster.Daemon {
		argv := append([]string{"python3", "-m", "dask"}, append(args, "--host", r.ip(host), "--no-dashboard")...)
		d := &cluster.Daemon{Name: args[0], LogFile: filepath.Join(t.TempDir(), "log")}
		r.check(d.Start(r.command(host, append(r.daskEnv(), setting), argv...)))
		t.Cleanup(d.Kill)
		return d
	}
	address := "tcp://" + r.ip(0) + ":8786"
	dask(0, "SHUFFLEFAIR_TOKEN_FILE="+r.Layout.TenantToken(cluster.DefaultTenant), "scheduler", "--preload", "shufflefair.dask")
	for reason, d := range map[string]*cluster.Daemon{
		"bad_token":        dask(1, "SHUFFLEFAIR_TOKEN=wrong", "scheduler", "--preload", "shufflefair.dask"),
		"port_not_allowed": dask(2, "SHUFFLEFAIR_TUNNEL_API=127.0.0.1:7404", "worker", address, "--worker-port", "9000"),
		"no_agent":         dask(2, "SHUFFLEFAIR_TUNNEL_API=127.0.0.1:1", "worker", address, "--worker-port", "7100"),
	} {
		r.await("the end of the "+d.Name+" that has "+reason, func() bool { return d.PID() == 0 })
		if log, _ := os.ReadFile(d.LogFile); !strings.Contains(string(log), reason) {
			t.Errorf("the %s has ended without saying %s:\n%s", d.Name, reason, log)
		}
	}
}
