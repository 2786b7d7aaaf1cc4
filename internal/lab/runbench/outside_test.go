package runbench

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// inNamespace reports whether the test is in a network namespace of its own. If not, it has just run in one, in another
// process, since moving this one would take the other tests along.
func inNamespace(t *testing.T) bool {
	const marker = "RUNBENCH_TEST_NAMESPACE"
	if os.Getenv(marker) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), marker+"=1")
		out, err := again.CombinedOutput()
		t.Logf("%s", out)
		if err != nil {
			t.Fatal(err)
		}
		return false
	}
	err := netns.Isolate()
	if errors.Is(err, netns.ErrUnavailable) {
		testenv.Missing(t, err)
	}
	return must(true, err)
}

func TestAnOutsideStreamSharesTheLinksWithEitherCarrier(t *testing.T) {
	testenv.Long(t)
	if !inNamespace(t) {
		return
	}
	for name, play := range map[string]func(Trial, Testbed) (*Result, error){
		"agents":    func(x Trial, bed Testbed) (*Result, error) { return Run(t.Context(), x, bed) },
		"plain TCP": func(x Trial, bed Testbed) (*Result, error) { return RunTCP(t.Context(), x, bed, "cubic", "") },
	} {
		x := trial(t, time.Second)
		network := must(netns.New(netns.Config{Hosts: x.Workload.Hosts, Rate: netns.RateFor(x.Workload.Link)}))
		r := must(play(x, Testbed{Members: 1, Network: network, Outside: []Route{must(ParseRoute("2:1", x.Workload.Hosts))}}))
		if err := report.Failure(r.Err()); err != nil || r.OutsideMbps <= 0 {
			t.Errorf("%s: %v, and the outside stream got %g Mbps", name, err, r.OutsideMbps)
		}
		// The workload is a small part of what the stream moves, and uses all links alike.
		carried := must(network.Counters())
		if carried[2][coflow.Egress] < 2*carried[0][coflow.Egress] || carried[1][coflow.Ingress] < 2*carried[0][coflow.Ingress] {
			t.Errorf("%s: the links carried %v, so the stream did not go from host 2 to host 1", name, carried)
		}
		network.Close()
	}
}

func TestARouteNeedsTwoHosts(t *testing.T) {
	for _, text := range []string{"", "1", "1:1", "0:3", "-1:0", "h0:h1"} {
		if route, err := ParseRoute(text, 3); err == nil {
			t.Errorf("%q was read as %v", text, route)
		}
	}
}
