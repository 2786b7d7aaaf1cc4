package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/runbench"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// expect checks a command's exit code, and that it printed each of the phrases.
func (o outcome) expect(t *testing.T, code int, phrases ...string) {
	t.Helper()
	if err := o.differs(code, phrases...); err != nil {
		t.Error(err)
	}
}

func (o outcome) differs(code int, phrases ...string) error {
	printed := strings.Join(strings.Fields(o.out+" "+o.err), " ")
	if o.code != code || slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(printed, p) }) {
		return fmt.Errorf("want exit %d and %q, got exit %d and:\n%s%s", code, phrases, o.code, o.out, o.err)
	}
	return nil
}

// Under the load of TestRollingRestartUnderLoad, every node goes to another release of the same protocol, back, and
// to it again. The jobs keep this release's client throughout. Half-way through the first upgrade all coordinators are gone
// for longer than a lease, so that agents of both releases are at the floor together.
func TestRollingUpgradeAndRollBackUnderLoad(t *testing.T) {
	testenv.Long(t)
	this := thisRelease(t)
	next := nextRelease(t)
	members := []string{"c0", "c1", "c2"}
	hosts := []string{"h0", "h1", "h2", "h3"}
	installed := installEverywhere(t, this, slices.Concat(members, hosts)...)

	// The second upgrade takes the agents first, so that new agents also meet old coordinators.
	type step struct {
		node    string
		release release
	}
	var steps []step
	add := func(r release, nodes ...[]string) {
		for _, node := range slices.Concat(nodes...) {
			steps = append(steps, step{node, r})
		}
	}
	add(next, members, hosts)
	add(this, hosts, members)
	add(next, hosts, members)
	outageAt := len(members) + len(hosts)/2

	var faults []fault.Fault
	var slot int
	stepOf := map[fault.Fault]int{}
	for i, s := range steps {
		if i == outageAt {
			outage := restartInSlot(slot, fault.KillCoordinators, 0)
			outage.Length = 2 * restartGap
			faults = append(faults, outage)
			slot += 3
		}
		if member := slices.Index(members, s.node); member >= 0 {
			faults = append(faults, restartInSlot(slot, fault.KillMember, member))
		} else {
			faults = append(faults, restartInSlot(slot, fault.KillAgent, slices.Index(hosts, s.node)))
		}
		stepOf[faults[len(faults)-1]] = i
		slot++
	}
	layout := config.Layout(t.TempDir())
	announce := func(injection cluster.Injection) {
		i, isStep := stepOf[injection.Planned]
		if !isStep {
			return
		}
		if injection.To == coflow.Never { // The node is down.
			if err := installed.install(steps[i].release, steps[i].node); err != nil {
				t.Error(err)
			}
		}
	}
	restartUnderLoad(t, len(hosts), runbench.Testbed{Faults: faults, Dir: string(layout), Executable: installed.executable, Announce: announce})

	for _, host := range hosts {
		log, err := os.ReadFile(filepath.Join(layout.Host(host), cluster.LogName))
		check(t, err)
		if bytes.Contains(log, []byte("ignoring the saved")) || bytes.Contains(log, []byte("bad frame")) {
			t.Errorf("%s could not read its files or a peer's frames:\n%s", host, log)
		}
	}
}

// An upgradeSite is a site whose nodes can change their release.
type upgradeSite struct {
	site
	installed installation
}

func newUpgradeSite(t *testing.T) upgradeSite {
	installed := installEverywhere(t, thisRelease(t), "c0", "c1", "c2", "h0", "h1", "h2")
	return upgradeSite{site{cluster.ForTest(t, cluster.Options{
		Hosts: 3, Capacity: capacity, Tenants: []config.Tenant{{Name: "ann", Weight: 1}}, Executable: installed.executable, Metrics: true,
		Edit: func(c *config.Cluster) { c.TunnelPorts = []config.PortRange{{First: 7337, Last: 7337}} },
	})}, installed}
}

// replace restarts a host's agent or a member with another release.
func (s upgradeSite) replace(t *testing.T, r release, kind fault.Kind, target int) {
	t.Helper()
	node := cluster.MemberName(target)
	if kind.OnAgent() {
		node = cluster.HostName(target)
	}
	restart, err := s.Inject(t.Context(), kind, target)
	check(t, err)
	check(t, s.installed.install(r, node))
	check(t, restart())
}

// await repeats an administrator's command until it ends as expected.
func (s upgradeSite) await(t *testing.T, r release, line string, code int, phrases ...string) {
	t.Helper()
	eventually(t, func() error { return r.run(t, patience, s.as(s.Layout.AdminToken(), line)).differs(code, phrases...) })
}

// copyFile sends a file from h0 to h1 with the commands of a release, and compares the copy.
func (s upgradeSite) copyFile(t *testing.T, r release, name string) {
	t.Helper()
	want := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	original := filepath.Join(t.TempDir(), "original")
	copied := filepath.Join(t.TempDir(), "copy")
	check(t, os.WriteFile(original, want, 0o600))
	var commands sync.WaitGroup
	for host, line := range []string{"send " + original + " --to h1 --seal", "recv " + copied} {
		line = s.as(s.Layout.TenantToken("ann"), fmt.Sprintf("%s --coflow %s --agent %s", line, name, s.Socket(host)))
		commands.Go(func() { r.run(t, patience, line).expect(t, 0) })
	}
	commands.Wait()
	if got, err := os.ReadFile(copied); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the copy %q has %d bytes that differ from the original: %v", name, len(got), err)
	}
}

// hello calls a host's HTTP API as this release's Spark plugin and Python package do, and returns the protocol that the
// agent has picked, or its refusal.
func (s upgradeSite) hello(t *testing.T, host int) string {
	address, err := s.TunnelAPI(host)
	check(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/hello", nil)
	check(t, err)
	request.Header.Set(tunnel.ProtocolHeader, compat.Supported().String())
	answer, err := http.DefaultClient.Do(request)
	check(t, err)
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusOK {
		return answer.Header.Get(tunnel.ProtocolHeader)
	}
	refusal, err := io.ReadAll(answer.Body)
	check(t, err)
	return string(refusal)
}

// refusesDisk stops c2, and checks that a release will not run on its data directory and leaves every file as it was.
func (s upgradeSite) refusesDisk(t *testing.T, r release, advice string) {
	t.Helper()
	restart, err := s.Inject(t.Context(), fault.KillMember, 2)
	check(t, err)
	home := s.Layout.Coordinator("c2")
	before := digests(t, filepath.Join(home, s.Config.Paths.Data))
	r.run(t, atOnce, "coordinator --config "+filepath.Join(home, config.FileName)).expect(t, 1, "nothing was changed", advice)
	if after := digests(t, filepath.Join(home, s.Config.Paths.Data)); len(before) == 0 || !maps.Equal(before, after) {
		t.Errorf("the data directory went from\n%x to\n%x", before, after)
	}
	check(t, restart())
}

func digests(t *testing.T, dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		sums[path] = sha256.Sum256(text)
		return err
	}))
	return sums
}

func TestReleasesOfOneProtocolMixAndAHigherOneTakesOverTheDisks(t *testing.T) {
	testenv.Long(t)
	this, next, far := thisRelease(t), nextRelease(t), farRelease(t)
	s := newUpgradeSite(t)
	s.copyFile(t, next, "new-clients-with-an-old-cluster")
	for member := range 2 {
		s.replace(t, next, fault.KillMember, member)
		s.await(t, this, "doctor", 0, "warning versions mixed")
	}
	s.await(t, this, "member lead c0", 0)
	s.await(t, this, "status", 0, "mixed", "2 on next", fmt.Sprint("in protocol ", compat.Newest))
	s.replace(t, this, fault.WipeMember, 2) // It must read the others' snapshot.
	s.await(t, this, "doctor", 0, "warning versions mixed")
	s.copyFile(t, this, "old-clients-with-a-new-leader")

	for node := range 3 {
		s.replace(t, far, fault.KillMember, node)
	}
	for node := range 3 {
		s.replace(t, far, fault.KillAgent, node)
	}
	s.await(t, far, "upgrade finish", 0, fmt.Sprint("uses protocol ", compat.Newest+1))
	s.await(t, far, "doctor --strict", 0, "ok versions every node runs far")
	s.await(t, far, "show old-clients-with-a-new-leader --tenant ann", 0, "complete")
	s.copyFile(t, far, "after-the-upgrade")
	s.refusesDisk(t, this, "run the release that wrote it")
}

// YO1 and YO11. Kubernetes replaces one member at a time, and waits for the chart's probe. The agents' turn misses a drained host.
func TestARolloutToAHigherProtocolFinishesAndDoctorNamesWhatIsLeft(t *testing.T) {
	testenv.Long(t)
	this, far := thisRelease(t), farRelease(t)
	s := newUpgradeSite(t)
	chart, err := os.ReadFile("../../deploy/helm/templates/coordinators.yaml")
	check(t, err)
	probe := string(regexp.MustCompile(`/readyz[^",]*`).Find(chart))
	s.await(t, this, "host drain h2", 0)
	for member := 2; member >= 0; member-- {
		s.replace(t, far, fault.KillMember, member)
		address := s.Config.Coordinators[member].Metrics
		eventually(t, func() error {
			answer, err := http.Get("http://" + address + probe)
			if err == nil && answer.Body.Close() == nil && answer.StatusCode != http.StatusOK {
				err = fmt.Errorf("member %d answers %s", member, answer.Status)
			}
			return err
		})
		if status, _ := get(t, address, "/readyz"); member == 2 && status == http.StatusOK {
			t.Error("a lone member of its protocol says that it does its part")
		}
	}
	for host := range 2 {
		s.replace(t, far, fault.KillAgent, host)
	}
	s.await(t, far, "doctor", 1, "ok agents", "failed versions", "(h2)")
	s.replace(t, far, fault.KillAgent, 2)
	s.await(t, far, "doctor", 0, "ok versions every node runs far")
}

func TestAReleaseThatIsTooFarAheadIsRefusedAtOnce(t *testing.T) {
	testenv.Long(t)
	this := thisRelease(t)
	far := farRelease(t)
	s := newUpgradeSite(t)
	cf := s.register(t, "ann")
	t.Setenv("SHUFFLEFAIR_TICKET", cf.Ticket)

	far.run(t, atOnce, s.as(s.Layout.AdminToken(), "status --timeout 1m")).expect(t, 1, "upgrade the coordinator")
	far.run(t, atOnce, "recv --agent "+s.Socket(0)).expect(t, 1, "upgrade the agent")

	s.replace(t, far, fault.KillAgent, 2)
	s.await(t, this, "doctor", 1, "failed versions some nodes cannot talk to each other", "(h2)")
	this.run(t, atOnce, "recv --agent "+s.Socket(2)).expect(t, 1, "upgrade this client")
	if got := s.hello(t, 2); !strings.Contains(got, "upgrade the caller") {
		t.Errorf("an agent that is too far ahead answers a plugin with %q", got)
	}
	ctx, cancel := context.WithTimeout(t.Context(), atOnce)
	defer cancel()
	w, err := s.Client("ann", 0).Send(ctx, cf.Ticket, client.Flow{}, "h2")
	check(t, err)
	if err := w.Close(); !strings.Contains(fmt.Sprint(err), "upgrade this agent") {
		t.Errorf("a flow to the host that is too far ahead ended with %v", err)
	}

	s.replace(t, this, fault.KillAgent, 2)
	s.await(t, this, "doctor --strict", 0)
	s.replace(t, far, fault.WipeMember, 2)
	s.await(t, this, "doctor", 1, "failed versions some nodes cannot talk to each other", "(c2)")
	s.copyFile(t, this, "beside-a-refused-member")
}
