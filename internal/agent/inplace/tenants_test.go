package inplace_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const jobsBytes = 50 * coflow.KB

func cgroupRoot() string {
	if _, err := os.Stat("/sys/fs/cgroup/unified"); err == nil {
		return "/sys/fs/cgroup/unified"
	}
	return "/sys/fs/cgroup"
}

// runJobIn makes a cgroup, in which a program sends some bytes to the second host, and ends.
func (b *testbed) runJobIn(cgroup string) {
	if err := os.Mkdir(cgroup, 0o755); err != nil {
		testenv.Missing(b, err)
	}
	b.Cleanup(func() { os.Remove(cgroup) })
	b.run(0, "bash", "-ec", fmt.Sprintf("echo $$ > %s/cgroup.procs; head -c %d /dev/zero > /dev/tcp/%v/%d", cgroup, int64(jobsBytes), b.network.Addr(1), serverPort))
	conn := must(b.servers[1].Accept())
	defer conn.Close()
	must(io.Copy(io.Discard, conn))
}

// ZK3 and ZW5. A new agent billed before it had searched the cgroups, and a search found none that had been removed.
func TestACgroupKeepsItsBytesThroughARestartAndItsRemoval(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, fate := range []string{"stays", "goes"} {
		t.Run(fate, func(t *testing.T) {
			name := filepath.Base(filepath.Dir(t.TempDir())) // No other run has it.
			o := intercepting(2)
			intercept := o.Edit
			o.Edit = func(c *config.Cluster) {
				intercept(c)
				c.InPlace.Users, c.InPlace.Cgroups = nil, map[string]string{"/" + name + "-*": evader}
			}
			b := newTestbed(t, o)
			run := func(job int) {
				cgroup := fmt.Sprintf("%s/%s-%d", cgroupRoot(), name, job)
				b.runJobIn(cgroup)
				if fate == "goes" {
					b.check(os.Remove(cgroup))
				}
			}
			run(1)
			b.expectBills(map[string]coflow.Bytes{evader: jobsBytes})
			restart := b.inject(fault.KillAgent, 0)
			run(2)
			restart()
			b.expectBills(map[string]coflow.Bytes{evader: 2 * jobsBytes})
		})
	}
}

// ZW12. There is no Kubernetes here, so the pod's owner is found only once the rule goes by users again.
func TestAPodsBytesWaitUntilItsOwnerIsKnown(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	b.reconfigure(0, func(c *config.InPlace) { c.PodTenant = config.ByNamespace })
	b.check(b.AwaitLeases(b.ctx))
	near := must(b.start(0, "172.16.0.2").dial(b.ctx, "tcp", fmt.Sprint(b.network.Addr(1), ":", serverPort)))
	far := must(b.servers[1].Accept())
	must(near.Write(make([]byte, jobsBytes)))
	near.Close()
	must(io.Copy(io.Discard, far))
	far.Close()
	b.sendAsStranger()
	b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: jobsBytes})

	b.reconfigure(0, func(c *config.InPlace) { c.PodTenant = "" })
	b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: jobsBytes, evader: jobsBytes})
}

func (b *testbed) sendAsStranger() {
	p := b.connectAsStranger(0, 1)
	b.transfer(p.client, p.server, jobsBytes)
	p.close()
}

// giveUser returns once the first host's agent has the policy, which the list of external servers shows.
func (b *testbed) giveUser(name, tenant string, round int) {
	policy := fmt.Sprintf("external = ['192.0.2.%d']\n[owners.users]\n%s = '%s'", round, name, tenant)
	must(b.Admin.Admin().ApplyPolicy(b.ctx, &apiv1.ApplyPolicyRequest{Toml: policy}))
	b.eventually("the agent has the policy", func() bool {
		return len(must(b.caller(0).InPlace(b.ctx)).Diagnosis.External) == round
	})
}

// ZO2. Each change of the policy drew lots between the two spellings.
func TestThePolicysUserOverridesTheAgentsHoweverItIsSpelt(t *testing.T) {
	testenv.Long(t)
	const rounds = 8
	o := intercepting(2)
	intercept := o.Edit
	o.Edit = func(c *config.Cluster) {
		intercept(c)
		c.InPlace.Users = map[string]string{"nobody": cluster.DefaultTenant, "root": cluster.DefaultTenant}
	}
	b := newTestbed(t, o)
	for round := range rounds {
		b.giveUser("65534", evader, round+1)
		b.sendAsStranger()
	}
	b.expectBills(map[string]coflow.Bytes{evader: rounds * jobsBytes})
}

// ZW7. The test runs again in a process with mounts of its own, where it can have another file of users.
func TestAUserWhoIsMadeAfterThePolicyIsFound(t *testing.T) {
	testenv.Long(t)
	const hasOwnMounts = "SHUFFLEFAIR_TEST_OWN_MOUNTS"
	if os.Getenv(hasOwnMounts) == "" {
		if os.Geteuid() != 0 {
			testenv.Missing(t, "a mount needs root")
		}
		t.Parallel()
		again := exec.Command("unshare", "--mount", "--propagation", "private", must(os.Executable()), "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), hasOwnMounts+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	users := filepath.Join(t.TempDir(), "passwd")
	const root = "root:x:0:0::/:/bin/sh\n"
	must(0, os.WriteFile(users, []byte(root), 0o644))
	must(0, syscall.Mount(users, "/etc/passwd", "", syscall.MS_BIND, ""))
	b := newTestbed(t, intercepting(2))
	b.giveUser("latecomer", evader, 1)
	b.sendAsStranger()
	b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: jobsBytes})
	b.check(os.WriteFile(users, []byte(root+"latecomer:x:65534:65534::/:/bin/sh\n"), 0o644))
	b.eventually("the user's bytes are its tenant's", func() bool {
		b.sendAsStranger()
		billed, _ := b.usageByTenant()
		return billed[evader] > 0
	})
}
