package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/whatif"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// One flow runs through every change. The ports are so slow that any machine can carry several times as much.
func TestModesSwitchUnderARunningFlow(t *testing.T) {
	testenv.Long(t)
	const slow = 2 * coflow.Mbps
	s := newSite(t)
	s.admin(t, "host set h* --capacity 2Mbps")
	flow := s.startBulkFlow(t, "ann", 0, 1)
	load := func() float64 {
		start := time.Now()
		before := flow.received.Load()
		time.Sleep(time.Second)
		return float64(flow.received.Load()-before) / float64(slow.Over(time.Since(start)))
	}
	for _, step := range []struct {
		command string
		held    bool
	}{
		{"settings --mode observe", false},
		{"host set h1 --mode enforce", true}, // by its receiver alone
		{"settings --mode observe", false},   // which overrides the host's own mode
		{"host set h0 --mode enforce", true}, // by its sender alone
		{"host set h0 --mode observe", false},
		{"settings --mode enforce", true},
	} {
		s.admin(t, step.command)
		eventually(t, func() error {
			got := load()
			t.Logf("after %q the flow has %.2f of the capacity", step.command, got)
			if step.held && (got > 1.2 || got < 0.5) || !step.held && got < 4 {
				return fmt.Errorf("after %q the flow has %.2f of the capacity", step.command, got)
			}
			return nil
		})
		if suspended := strings.Contains(s.admin(t, "status"), "tenant_share are suspended"); suspended == (step.command == "settings --mode enforce") {
			t.Errorf("after %q, status is wrong to say that promises are suspended: %v", step.command, suspended)
		}
	}
	flow.finish(t)
}

// deliver moves a coflow of one flow, and waits until it is complete. It returns how long it took to open the flow.
func (s site) deliver(t *testing.T, tenant string, from, to int, size coflow.Bytes) (late time.Duration) {
	t.Helper()
	began := time.Now()
	cf := s.register(t, tenant)
	job := s.Client(tenant, from)
	_, err := job.Seal(t.Context(), cf.ID, client.FirstFlows(1))
	check(t, err)
	writer, err := job.Send(t.Context(), cf.Ticket, client.Flow{}, cluster.HostName(to))
	check(t, err)
	reader, err := s.Client(tenant, to).Receive(t.Context(), cf.Ticket, client.Flow{})
	check(t, err)
	late = time.Since(began)
	go io.Copy(io.Discard, reader)
	_, err = writer.Write(make([]byte, size))
	check(t, err)
	check(t, writer.Close())
	_, err = job.Wait(t.Context(), cf.ID)
	check(t, err)
	return late
}

// The record lasts for one term, and a busy machine can end the term of any but a lone coordinator.
func TestReportPlaysWhatWasObserved(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, 1)
	s.deliver(t, "ann", 0, 1, coflow.KB)
	if o := run(t, s.as(s.Layout.AdminToken(), "report")); o.code != 1 || !strings.Contains(o.err, "--mode observe") {
		t.Errorf("with nothing observed, report gave %+v", o)
	}
	s.admin(t, "settings --mode observe")
	late := s.deliver(t, "ann", 0, 2, 2*coflow.MB) // The simulation repeats how late the job opened its flow.
	s.deliver(t, "bob", 1, 2, 10*coflow.KB)
	if o := run(t, s.as(s.Layout.TenantToken("ann"), "report")); o.code != 1 || !strings.Contains(o.err, "administrator") {
		t.Errorf("a tenant's report gave %+v", o)
	}

	file := filepath.Join(t.TempDir(), "observed.jsonl")
	eventually(t, func() error {
		if o := run(t, s.as(s.Layout.AdminToken(), "report --export "+file)); o.code != 0 {
			return fmt.Errorf("%+v", o)
		}
		w, err := workload.Load(file)
		check(t, err)
		var got []string
		for _, c := range w.Coflows {
			for _, f := range c.Flows {
				got = append(got, fmt.Sprintf("%s %d>%d %d", w.Tenants[c.Tenant].Name, f.Src, f.Dst, f.Bytes))
			}
		}
		if strings.Join(got, ", ") != "ann 0>2 2000000, bob 1>2 10000" || w.Link != capacity {
			return fmt.Errorf("the workload has ports of %v and the flows %q", w.Link, got)
		}
		return nil
	})
	succeed(t, "sim "+file)

	s.admin(t, "settings --mode enforce") // The record outlasts the observing.
	var r whatif.Result
	check(t, json.Unmarshal([]byte(s.admin(t, "report --json")), &r))
	ann := r.Tenants["ann"]
	if ms := ann.Enforced.Mean; ann.Coflows != 1 || r.Tenants["bob"].Coflows != 1 || ms < 800 || ms > float64(1000+late.Milliseconds()) {
		t.Errorf("2 MB take 800 ms at 20 Mbps, the flow opened after %v, and the report is %+v", late, r)
	}
	t.Log(s.admin(t, "report"))
}

func TestReportSaysThatANewLeaderHasANewRecord(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.admin(t, "settings --mode observe")
	s.deliver(t, "ann", 0, 2, coflow.KB)
	_, err := s.Inject(t.Context(), fault.KillLeader, 0)
	check(t, err)
	eventually(t, func() error {
		if o := run(t, s.as(s.Layout.AdminToken(), "report")); o.code != 1 || !strings.Contains(o.err, "since its election") {
			return fmt.Errorf("after a failover, report gave %+v", o)
		}
		return nil
	})
	var r whatif.Result
	eventually(t, func() error {
		s.deliver(t, "bob", 1, 2, coflow.KB)
		o := run(t, s.as(s.Layout.AdminToken(), "report --json"))
		if o.code != 0 || json.Unmarshal([]byte(o.out), &r) != nil || r.Tenants["bob"].Coflows == 0 {
			return fmt.Errorf("with new traffic, report gave %+v", o)
		}
		return nil
	})
	if r.Tenants["ann"].Coflows != 0 {
		t.Errorf("the report has a coflow from before its record: %+v", r)
	}
}

func TestTheRecordSaysWhichBytesHaveCrossedAnUplink(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, 1)
	for _, command := range []string{"host set h0 h1 --rack a", "host set h2 --rack b", "rack set a --uplink 10Mbps", "rack set b --uplink 10Mbps", "settings --mode observe"} {
		s.admin(t, command)
	}
	eventually(t, func() error { // The agents may not have heard of their racks yet.
		s.deliver(t, "ann", 0, 1, 30*coflow.KB)
		s.deliver(t, "ann", 0, 2, 20*coflow.KB)
		var got []string
		eventually(t, func() error {
			record, err := s.Admin.Admin().ListTraffic(t.Context(), &apiv1.ListTrafficRequest{})
			check(t, err)
			got = nil
			for _, c := range record.Coflows[max(len(record.Coflows)-2, 0):] {
				for _, p := range slices.Concat(c.Senders, c.Receivers) {
					got = append(got, fmt.Sprint(p.CrossedBytes, " of ", p.Bytes))
				}
			}
			if len(got) != 4 {
				return fmt.Errorf("the record has the ports %q", got)
			}
			return nil
		})
		if strings.Join(got, ", ") != "0 of 30000, 0 of 30000, 20000 of 20000, 20000 of 20000" {
			return fmt.Errorf("the ports have crossed with %q", got)
		}
		return nil
	})
}
