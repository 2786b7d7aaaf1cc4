package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/runbench"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/ops/version"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The nodes are killed, which is harsher than an upgrade, one after another while small shuffles arrive and long flows
// cross every port. Receivers check every byte, and the audit checks every promise.
func TestRollingRestartUnderLoad(t *testing.T) {
	testenv.Long(t)
	const hosts, members = 4, 3
	var faults []fault.Fault
	for member := range members {
		faults = append(faults, restartInSlot(member, fault.KillMember, member))
	}
	for host := range hosts {
		faults = append(faults, restartInSlot(members+host, fault.KillAgent, host))
	}
	restartUnderLoad(t, hosts, runbench.Testbed{Faults: faults})
}

// restartGap is the time from one node's restart to the next one's.
const restartGap = 2 * time.Second

func restartInSlot(slot int, kind fault.Kind, target int) fault.Fault {
	return fault.Fault{Kind: kind, Target: target, Start: time.Second + time.Duration(slot)*restartGap, Length: 200 * time.Millisecond}
}

// restartUnderLoad keeps the load up until the bed's last fault is over, and checks every byte and every promise.
func restartUnderLoad(t *testing.T, hosts int, bed runbench.Testbed) {
	faults := bed.Faults
	w := &workload.Workload{Hosts: hosts, Link: capacity, Scale: 1250, Tenants: []workload.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}}}
	length := faults[len(faults)-1].End() + time.Second
	ring := func(size coflow.Bytes, step int) (flows []workload.Flow) {
		for h := range hosts {
			flows = append(flows, workload.Flow{Src: coflow.Host(h), Dst: coflow.Host((h + step) % hosts), Bytes: size})
		}
		return flows
	}
	w.Coflows = []workload.Coflow{{ID: "long", Flows: ring(capacity.Over(length), 1)}}
	for i := range int(length / (100 * time.Millisecond)) {
		w.Coflows = append(w.Coflows, workload.Coflow{ID: fmt.Sprint(i), Tenant: 1, At: time.Duration(i) * 100 * time.Millisecond, Flows: ring(10*coflow.KB, 1+i%3)})
	}
	var total coflow.Bytes
	for _, c := range w.Coflows {
		total += c.Bytes()
	}
	settings := coflow.DefaultSettings()
	settings.Scale = w.Scale
	result, err := runbench.Run(t.Context(),
		runbench.Trial{Workload: w, Settings: settings, Record: t.TempDir(), Patience: patience}, bed)
	check(t, err)
	var text strings.Builder
	result.Print(&text)
	t.Log(text.String())
	check(t, report.Failure(result.Err()))
	if result.Verified != total || len(result.Faults) != len(faults) || len(result.Problems) > 0 {
		t.Errorf("%d of %d bytes were verified, through %d of %d restarts, with problems %q", result.Verified, total, len(result.Faults), len(faults), result.Problems)
	}
}

// Between any two steps, a flow that began before the rotation still moves, and a new coflow can be carried.
func TestAuthorityRotatesUnderLoad(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	long := s.startBulkFlow(t, "ann", 0, 1)
	next := filepath.Join(t.TempDir(), "next.pem")
	certs := func(dir, line string) { succeed(t, "certs "+line+" --config "+filepath.Join(dir, config.FileName)) }
	doctor := func(flags string) outcome {
		return run(t, fmt.Sprintf("doctor %s --config %s --token-file %s", flags, filepath.Join(s.Layout.Coordinator("c0"), config.FileName), s.Layout.AdminToken()))
	}
	certs(s.Layout.Coordinator("c0"), "new-authority "+next)
	for _, step := range []string{"trust " + next, "sign-with " + next, "retire"} {
		for _, member := range s.Config.Coordinators {
			certs(s.Layout.Coordinator(member.Name), step)
		}
		time.Sleep(time.Second) // for the coordinators to notice
		if o := doctor("--strict"); o.code != 1 || !strings.Contains(o.out, "do not take a rotation's next step") {
			t.Errorf("before the agents have followed %q, the doctor says:\n%s", step, o.out)
		}
		s.startBulkFlow(t, "bob", 1, 2).finish(t)
		for _, host := range s.Config.Hosts {
			certs(s.Layout.Host(host.Name), "renew")
		}
		if o := doctor("--strict --wait 1m"); o.code != 0 {
			t.Fatalf("after %q, the doctor says:\n%s", step, o.out)
		}
		long.awaitMore(t)
	}
	// A restart makes handshakes under the new authority alone.
	restart, err := s.Inject(t.Context(), fault.KillAgent, 2)
	check(t, err)
	check(t, restart())
	s.startBulkFlow(t, "bob", 1, 2).finish(t)
	long.finish(t)
	if o := run(t, s.as(s.Layout.AdminToken(), "host list --timeout 5s")); o.code != 1 {
		t.Errorf("a client that trusts only the retired authority: %+v", o)
	}
}

func TestDoctorMeasuresWhatAPortCarries(t *testing.T) {
	testenv.Long(t)
	s, lone := newSite(t), newYardstick(t)
	finding := regexp.MustCompile(`(ok|warning) +shaping +a greedy flow got ([0-9.]+) Mbps`)
	eventually(t, func() error {
		var o outcome
		carried := lone.during(func() { o = run(t, s.as(s.Layout.TenantToken("ann"), "doctor --host h0 --agent "+s.Socket(0))) })
		found := finding.FindStringSubmatch(o.out)
		if found == nil {
			return fmt.Errorf("no rate within the limit: %+v", o)
		}
		mbps, err := strconv.ParseFloat(found[2], 64)
		check(t, err)
		if got := coflow.Rate(mbps) * coflow.Mbps; got < 0.8*carried || (found[1] == "ok") != (got >= 0.8*capacity) {
			return fmt.Errorf("%q, while a lone flow got %.1f Mbps", found[0], carried/coflow.Mbps)
		}
		return nil
	})
}

func TestDoctorFindsWhatIsWrong(t *testing.T) {
	testenv.Long(t)
	s := newSite(t)
	home := s.Layout.Host("h0")
	examine := func(code int, findings ...string) {
		t.Helper()
		eventually(t, func() error {
			o := run(t, fmt.Sprintf("doctor --config %s --token-file %s", filepath.Join(home, config.FileName), s.Layout.TenantToken("ann")))
			for _, finding := range findings {
				if o.code != code || !strings.Contains(strings.Join(strings.Fields(o.out), " "), finding) {
					return fmt.Errorf("want exit %d and %q, got exit %d and:\n%s%s", code, finding, o.code, o.out, o.err)
				}
			}
			return nil
		})
	}
	examine(0, "ok configuration", "ok credentials", "ok coordinators", "ok agents 3 of 3", "ok versions every node runs "+version.Release,
		"ok reachability 12 ports", "ok certificates", "shaping a greedy flow got")

	stale := *s.Config
	stale.Coordinators = stale.Coordinators[:2]
	check(t, stale.Write(s.Layout.File()))
	examine(0, "warning configuration", "c2 is a member, and this machine's configuration lacks it")
	stale.Coordinators = append(slices.Clone(stale.Coordinators), config.Coordinator{Name: "c9", API: "127.0.0.1:1", Agents: "127.0.0.1:2", Raft: "127.0.0.1:3"})
	check(t, stale.Write(s.Layout.File()))
	examine(1, "lists c9, which is not a member")
	check(t, s.Config.Write(s.Layout.File()))

	s.admin(t, "settings --policy aalo")
	s.admin(t, "host set h0 --capacity 5Tbps")
	check(t, os.Chmod(filepath.Join(home, "node.pem"), 0o644))
	_, err := s.Inject(t.Context(), fault.KillAgent, 1)
	check(t, err)
	_, err = s.Inject(t.Context(), fault.KillMember, 2)
	check(t, err)
	examine(1, "failed credentials every user can read", "c2 is unreachable", "warning settings policy aalo",
		"failed agents the leader does not hear from h1", "failed reachability", "it never met the limit")
}
