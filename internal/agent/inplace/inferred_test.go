package inplace_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/whatif"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// awaitInferred waits for an inferred coflow of the evader's in some state, and with at least so many bytes.
func (b *testbed) awaitInferred(state client.State, least coflow.Bytes) (found client.Coflow) {
	b.Helper()
	b.eventually("an inferred coflow is "+state.String(), func() bool {
		all, _ := b.Client(evader, 0).ListInferred(b.ctx, client.Filter{})
		for _, cf := range all {
			if !cf.Inferred || cf.State != client.Active && cf.State != client.Unverified {
				b.Fatalf("it lists %+v", cf)
			}
			if cf.State == state && coflow.Bytes(cf.Service) >= least {
				found = cf
				return true
			}
		}
		time.Sleep(100 * time.Millisecond)
		return false
	})
	return found
}

func (b *testbed) explain(id client.ID) *apiv1.ExplainResponse {
	return must(b.Admin.Insight().Explain(b.ctx, &apiv1.ExplainRequest{Id: uint64(id)}))
}

// expectToPass sends a burst to a port that a giant keeps full. Behind the giant it would get a twentieth of the port.
func (b *testbed) expectToPass(p pair, giant *stream) {
	b.Helper()
	const size = coflow.MB
	before := giant.received.Load()
	b.transfer(p.client, p.server, size)
	if meanwhile := coflow.Bytes(giant.received.Load() - before); meanwhile > 4*size {
		b.Errorf("the giant moved %v while the burst moved %v", meanwhile.Rounded(), size.Rounded())
	}
}

func TestAnUnclaimedBurstPassesAGiantAndIsShown(t *testing.T) {
	b := newTestbed(t, scaled(intercepting(3), steepQueues))
	hog := b.claim(b.connect(2, 1), b.register())
	giant := flood(hog.client, hog.server)
	b.await(15*coflow.MB, giant)
	p := b.connect(0, 1)
	b.expectToPass(p, giant)

	first := b.awaitInferred(client.Unverified, coflow.MB*9/10)
	if first.Name != "user root on 8080" || first.Tenant != evader || coflow.Bytes(first.Service) > coflow.MB {
		t.Errorf("the burst is shown as %+v", first)
	}
	if answer := b.explain(first.ID); !strings.Contains(answer.Verdict, "inferred") || answer.NetworkTime.GetAloneSeconds() == 0 {
		t.Errorf("it is explained as %v", answer)
	}
	if others := must(b.job.ListInferred(b.ctx, client.Filter{})); len(others) > 0 {
		t.Errorf("another tenant sees %+v", others)
	}
	if _, err := b.job.Insight().Explain(b.ctx, &apiv1.ExplainRequest{Id: uint64(first.ID)}); err == nil {
		t.Error("another tenant has had it explained")
	}

	long := flood(p.client, p.server)
	running := b.awaitInferred(client.Active, 5*coflow.MB)
	if answer := b.explain(running.ID); running.ID == first.ID || answer.Placement.GetQueue() < 4 || !answer.Coflow.Inferred {
		t.Errorf("a long burst is explained as %v", answer)
	}
	b.eventually("the overview has it", func() bool {
		time.Sleep(100 * time.Millisecond)
		overview := must(b.Admin.Insight().GetOverview(b.ctx, &apiv1.GetOverviewRequest{}))
		return slices.ContainsFunc(overview.Largest, func(c *apiv1.ActiveCoflow) bool { return c.Inferred && c.Id == uint64(running.ID) })
	})
	filter := &apiv1.RecordFilter{Application: "user root"}
	records := must(b.Client(evader, 0).Insight().ListRecords(b.ctx, &apiv1.ListRecordsRequest{Filter: filter})).Records
	if !slices.ContainsFunc(records, func(r *apiv1.Record) bool { return r.Inferred && r.Spent.Bytes >= float64(first.Service) }) {
		t.Errorf("the first burst is in none of the records %v", records)
	}
	b.finish(long)
}

// A remote shuffle service, such as Celeborn, has a few servers, to which the writers of all jobs push. Here the giant has eight
// times the small job's connections, so sharing by connection would let it move eight times as much.
func TestManyWritersPushToAFewServers(t *testing.T) {
	testenv.Long(t)
	const servers, writers, part = 2, 4, 300 * coflow.KB
	const size = servers * writers * part
	b := newTestbed(t, scaled(intercepting(servers+writers), steepQueues))
	var giant []*stream
	var small []pair
	for writer := servers; writer < servers+writers; writer++ {
		for server := range servers {
			small = append(small, b.connect(writer, server))
			for range 8 {
				p := b.connectAsStranger(writer, server)
				giant = append(giant, flood(p.client, p.server))
			}
		}
	}
	moved := func() (sum coflow.Bytes) {
		for _, s := range giant {
			sum += coflow.Bytes(s.received.Load())
		}
		return sum
	}
	b.eventually("the giant has sunk", func() bool { return moved() > 20*coflow.MB })
	b.expectLoadsUnder(promised)

	before := moved()
	for _, p := range small {
		go io.CopyN(p.client, noise(), int64(part))
	}
	var readers sync.WaitGroup
	for _, p := range small {
		readers.Go(func() {
			var count atomic.Int64
			if err := verify(io.LimitReader(p.server, int64(part)), &count); err != io.EOF || count.Load() != int64(part) {
				t.Errorf("%d of %d bytes arrived: %v", count.Load(), part, err)
			}
		})
	}
	readers.Wait()
	meanwhile := moved() - before
	t.Logf("the giant moved %v while the small job pushed %v", meanwhile.Rounded(), size.Rounded())
	if meanwhile > 4*size {
		t.Error("the small job has not passed the giant")
	}
	if cf := b.awaitInferred(client.Unverified, size*9/10); coflow.Bytes(cf.Service) > size {
		t.Errorf("its pushes are shown as %+v", cf)
	}
	b.finish(giant...)
}

// A rank needs neither a leader nor an agent's memory, and no byte is lost with them.
func TestInferredCoflowsKeepThePromisesThroughFaults(t *testing.T) {
	testenv.Long(t)
	o := scaled(intercepting(3), steepQueues)
	o.Members = 3
	b := newTestbed(t, o)
	var giants []*stream
	for _, from := range []int{0, 2} {
		p := b.connectAsStranger(from, 1)
		giants = append(giants, flood(p.client, p.server))
	}
	small := b.connect(0, 1)
	for _, f := range []struct {
		kind   fault.Kind
		target int
	}{{fault.KillLeader, 0}, {fault.KillAgent, 1}, {fault.PauseAgent, 0}} {
		mend := b.inject(f.kind, f.target)
		b.await(100*coflow.KB, giants...)
		b.transfer(small.client, small.server, 100*coflow.KB)
		b.expectLoadsUnder(promised)
		mend()
		b.check(b.AwaitLeases(b.ctx))
		b.await(10*coflow.MB, giants...)
		b.expectToPass(small, giants[1])
	}
	b.finish(giants...)
	b.awaitInferred(client.Unverified, coflow.MB*9/10)

	moved := giants[0].received.Load() + giants[1].received.Load()
	b.eventually("the ledger has most of the giants' bytes", func() bool {
		time.Sleep(100 * time.Millisecond)
		answer, _ := b.job.Insight().GetUsage(b.ctx, &apiv1.GetUsageRequest{})
		var charged int64
		for _, row := range answer.GetRows() {
			charged += row.Bytes
		}
		if charged > moved {
			b.Fatalf("%d bytes have moved, and the ledger has %v", moved, answer)
		}
		return charged > moved/2
	})
}

func TestAReportSeesUnclaimedTraffic(t *testing.T) {
	o := scaled(intercepting(2), 1)
	o.Settings.Mode = coflow.Observe
	b := newTestbed(t, o)
	p := b.connect(0, 1)
	b.transfer(p.client, p.server, 2*coflow.MB)
	b.awaitInferred(client.Unverified, coflow.MB)
	observed := must(whatif.Fetch(b.ctx, b.Admin.Admin(), time.Minute))
	result := must(observed.Play(b.ctx, 1))
	if result.Tenants[evader].Coflows == 0 || result.Tenants[cluster.DefaultTenant].Coflows > 0 {
		t.Errorf("the report has %+v", result.Tenants)
	}
}

// drain returns once a host can be stopped.
func (b *testbed) drain(host int, release bool) {
	b.Helper()
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(host), Draining: new(true), Released: &release}))
	for range 2 { // As the command does, since the first answer may come from before the change.
		time.Sleep(500 * time.Millisecond)
		b.eventually("the host is drained", func() bool {
			return must(b.Admin.Admin().GetStatus(b.ctx, &apiv1.GetStatusRequest{Hosts: true})).Hosts[host].Drained
		})
	}
}

// The dead agent's kernel still holds its end, and must not wait for credit from an end that has been let go.
func TestAReleaseThatComesTooLateStallsNothing(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	p := b.connect(0, 1)
	b.transfer(p.server, p.client, 100*coflow.KB)
	b.transfer(p.client, p.server, 100*coflow.KB)
	b.inject(fault.KillAgent, 1)
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(1), Draining: new(true), Released: new(true)}))
	b.eventually("the connection is let go", func() bool { return b.metric(0, `port_flows{side="egress"}`) == "0" })
	p.client.SetDeadline(time.Now().Add(20 * time.Second))
	b.transfer(p.server, p.client, 500*coflow.KB)
	b.transfer(p.client, p.server, 500*coflow.KB)
}

func TestAReleasedHostNeedsNoAgentAndIsScheduledAgainAfterwards(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	pairs := []pair{b.connect(0, 1), b.connect(1, 0)}
	b.transfer(pairs[0].client, pairs[0].server, coflow.MB)
	b.drain(1, false) // Idle connections do not hold that up.
	b.expectScheduled(pairs[0])

	busy := b.connect(0, 1)
	download := flood(busy.server, busy.client)
	b.await(coflow.MB, download)
	b.drain(1, true)
	restart := b.inject(fault.KillAgent, 1)
	b.await(30*coflow.MB, download)
	b.finish(download)
	pairs = append(pairs, b.connect(0, 1), b.connect(1, 0))
	for _, p := range pairs {
		b.expectUnscheduled(p)
	}

	restart()
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(1), Draining: new(false)}))
	for host := range 2 {
		b.eventually("all connections are scheduled", func() bool { return b.metric(host, `port_flows{side="egress"}`) == "5" })
	}
	for _, p := range pairs {
		b.expectScheduled(p)
		p.close()
	}
	busy.close()
	b.expectNothingLeft()
}

func TestACgroupGoesBeforeTheUser(t *testing.T) {
	root := cgroupRoot()
	name := fmt.Sprint("/shufflefair-test-", os.Getpid())
	o := intercepting(2)
	intercept := o.Edit
	o.Edit = func(c *config.Cluster) {
		intercept(c)
		c.InPlace.Users = nil
		c.InPlace.Cgroups = map[string]string{name: cluster.DefaultTenant, name + "/job*": evader}
	}
	b := newTestbed(t, o)
	for _, dir := range []string{name, name + "/job1", name + "/job1/task"} { // They are newer than the agents.
		err := os.Mkdir(root+dir, 0o755)
		if err != nil {
			testenv.Missing(t, err)
		}
		defer os.Remove(root + dir)
	}
	go func() {
		if conn, err := b.servers[1].Accept(); err == nil {
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	b.run(0, "bash", "-ec", fmt.Sprintf("echo $$ > %s; head -c 3000000 /dev/zero > /dev/tcp/%v/%d",
		filepath.Join(root, name, "job1/task/cgroup.procs"), b.network.Addr(1), serverPort))
	if cf := b.awaitInferred(client.Unverified, coflow.MB); cf.Name != name+"/job* on 8080" {
		t.Errorf("its coflow is %+v", cf)
	}
}

func TestARunningConnectionFollowsThePolicysOwners(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	p := b.connectAsStranger(0, 1)
	running := flood(p.client, p.server)
	b.await(100*coflow.KB, running)
	must(b.Admin.Admin().ApplyPolicy(b.ctx, &apiv1.ApplyPolicyRequest{Toml: "[owners.users]\n65534 = '" + evader + ":background'"}))
	b.awaitInferred(client.Active, 100*coflow.KB)
	b.finish(running)
}
