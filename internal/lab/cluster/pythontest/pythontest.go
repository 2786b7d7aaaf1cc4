// Package pythontest runs python/tests/test_block_*.py, for the tests of tunnels and of connections in place.
package pythontest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const (
	library   = "../../../python" // from the caller's package
	firstPort = 8100
)

type testCase struct{ script, class, name string }

func casesIn(t *testing.T, file, class string) (cases []testCase) {
	script := library + "/tests/" + file
	text, err := os.ReadFile(script)
	for _, found := range regexp.MustCompile(`(?m)^    def test_(\w+)`).FindAllStringSubmatch(string(text), -1) {
		cases = append(cases, testCase{script, class, found[1]})
	}
	if len(cases) == 0 {
		t.Fatal("found no case in", script, err)
	}
	return cases
}

// Endings makes each case a subtest, with a port and a tenant of its own on one cluster. Its jobs run on h0, behind the
// command that start returns, and its servers in h1's network namespace.
func Endings(t *testing.T, start func(cluster.Options) (_ *cluster.Cluster, onH0 []string)) {
	testenv.Long(t)
	testenv.Need(t, "python3")
	cases := append(casesIn(t, "test_block_endings.py", "Endings"), casesIn(t, "test_block_rules.py", "Rules")...)
	var tenants []config.Tenant
	for i := range cases {
		tenants = append(tenants, config.Tenant{Name: fmt.Sprint("case", i), Weight: 1, MaxActive: 1})
	}
	c, onH0 := start(cluster.Options{Hosts: 2, Members: 1, Capacity: 320 * coflow.Mbps, Tenants: tenants, Edit: func(c *config.Cluster) {
		c.TunnelPorts = config.Ports{{First: firstPort, Last: uint16(firstPort + len(cases))}}
	}})
	server, _, _ := net.SplitHostPort(c.Config.Hosts[1].Address)
	for i, found := range cases {
		t.Run(found.name, func(t *testing.T) {
			t.Parallel()
			patience := 2 * time.Minute
			if found.name == "a_server_that_hangs_up_at_once_is_no_success" {
				patience = 6 * time.Minute // It limits each of its 2,000 blocks by itself. Their sum depends on the machine.
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			argv := append(append([]string{}, onH0...), "python3", "-B", found.script, found.class+".test_"+found.name)
			tests := exec.CommandContext(ctx, argv[0], argv[1:]...)
			tests.Env = append(os.Environ(), "PYTHONPATH="+library, "TEST_SERVER_IP="+server, fmt.Sprint("TEST_SERVER_PORT=", firstPort+i),
				"SHUFFLEFAIR_AGENT="+c.Socket(0), "SHUFFLEFAIR_TOKEN_FILE=", "SHUFFLEFAIR_TOKEN="+c.Secrets.TenantTokens[tenants[i].Name])
			if onH0 != nil {
				tests.Env = append(tests.Env, fmt.Sprintf("TEST_SERVER_NAMESPACE=/proc/%d/ns/net", c.AgentPID(1)))
			}
			if out, err := tests.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}
