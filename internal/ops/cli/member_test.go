package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A runbookTest follows docs/runbook.md on a cluster of real processes.
type runbookTest struct {
	*testing.T
	*cluster.Cluster
	ctx context.Context
}

func newRunbookTest(t *testing.T) runbookTest {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return runbookTest{t, cluster.ForTest(t, cluster.Options{Hosts: 2}), ctx}
}

func (d runbookTest) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// exits runs a command, and checks its exit code and that it says something.
func (d runbookTest) exits(code int, says string, args ...string) {
	d.Helper()
	var out bytes.Buffer
	if got := Run(d.ctx, args, nil, &out, &out); got != code || !strings.Contains(out.String(), says) {
		d.Fatalf("%q exited with %d, and said:\n%s\nwant %d and %q", args, got, &out, code, says)
	}
}

func (d runbookTest) asAdmin(args ...string) []string {
	return append(args, "--config", d.Layout.File(), "--ca", d.Layout.CA(), "--token-file", d.Layout.AdminToken())
}

func (d runbookTest) on(member string, args ...string) []string {
	return append(args, "--config", filepath.Join(d.Layout.Coordinator(member), config.FileName))
}

func (d runbookTest) inject(kind fault.Kind, member int) (undo func() error) {
	d.Helper()
	undo, err := d.Inject(d.ctx, kind, member)
	d.must(err)
	return undo
}

// shuffle completes a coflow, which takes a leader that both agents report to.
func (d runbookTest) shuffle(name string) client.Coflow {
	d.Helper()
	from := d.Client(cluster.DefaultTenant, 0)
	to := d.Client(cluster.DefaultTenant, 1)
	c, err := from.Register(d.ctx, client.Registration{Name: name})
	d.must(err)
	w, err := from.Send(d.ctx, c.Ticket, client.Flow{}, cluster.HostName(1))
	d.must(err)
	r, err := to.Receive(d.ctx, c.Ticket, client.Flow{})
	d.must(err)
	sent := make(chan error, 1)
	go func() { _, err := io.WriteString(w, name); sent <- errors.Join(err, w.Close()) }()
	_, err = io.ReadAll(r)
	d.must(errors.Join(err, <-sent, r.Close()))
	_, err = from.Seal(d.ctx, c.ID, client.FirstFlows(1))
	d.must(err)
	c, err = from.Wait(d.ctx, c.ID)
	d.must(err)
	return c
}

func (d runbookTest) remembers(c client.Coflow) bool {
	d.Helper()
	got, err := d.Client(cluster.DefaultTenant, 0).Get(d.ctx, c.ID)
	if !errors.Is(err, client.ErrNotFound) {
		d.must(err)
	}
	return got.Name == c.Name && got.State == c.State
}

// startNewcomer runs a coordinator that no other node's configuration lists, and returns its Raft address.
func (d runbookTest) startNewcomer(name string) string {
	var addresses [3]string
	host, _, _ := net.SplitHostPort(d.Config.Coordinators[0].API)
	for i := range addresses {
		l, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		d.must(err)
		addresses[i] = l.Addr().String()
		d.must(l.Close())
	}
	text, err := os.ReadFile(d.Layout.File())
	d.must(err)
	file := filepath.Join(d.TempDir(), config.FileName)
	text = fmt.Appendf(text, "\n[[coordinators]]\nname = %q\napi = %q\nraft = %q\nagents = %q\n", name, addresses[0], addresses[1], addresses[2])
	d.must(os.WriteFile(file, text, 0o600))
	d.exits(0, "valid until", "certs", "issue", name, d.Layout.Coordinator(name), "--config", file, "--credentials", d.Layout.Coordinator("c1"))

	d.exits(1, "start it first", d.asAdmin("member", "add", name, addresses[1])...)
	var daemon sync.WaitGroup
	daemon.Go(func() { Run(d.ctx, d.on(name, "coordinator"), nil, io.Discard, d.Output()) })
	d.Cleanup(daemon.Wait)
	for d.ctx.Err() == nil {
		if conn, err := net.Dial("tcp", addresses[1]); err == nil {
			d.must(conn.Close())
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return addresses[1]
}

func TestRunbookReplacesAMember(t *testing.T) {
	d := newRunbookTest(t)
	before := d.shuffle("before")
	d.inject(fault.KillMember, 0)
	d.exits(2, "not a member", d.asAdmin("member", "remove", "c9")...)
	d.exits(1, "healthy", d.asAdmin("member", "remove", "c1")...)
	d.exits(1, "c0", d.asAdmin("member", "lead", "c0")...)
	d.exits(1, "administrator", "member", "lead", "c1", "--config", d.Layout.File(), "--ca", d.Layout.CA(), "--token-file", d.Layout.TenantToken(cluster.DefaultTenant))

	d.exits(0, "c3", d.asAdmin("member", "add", "c3", d.startNewcomer("c3"))...)
	d.exits(0, "c3", d.asAdmin("member", "remove", "c0")...)
	d.exits(0, "leader", d.asAdmin("member", "lead", "c3")...)
	d.inject(fault.KillMember, 1)
	d.shuffle("after")
	status, err := d.Admin.Admin().GetStatus(d.ctx, &apiv1.GetStatusRequest{})
	d.must(err)
	if status.Leader != "c3" || len(status.Members) != 3 || !d.remembers(before) {
		t.Fatalf("the cluster is %v", status)
	}
}

func TestRunbookRestartsAMemberWhileAnotherIsDown(t *testing.T) {
	d := newRunbookTest(t)
	start := func() (interrupt func()) {
		ctx, cancel := context.WithCancel(d.ctx)
		var daemon sync.WaitGroup
		daemon.Go(func() { Run(ctx, d.on("c1", "coordinator"), nil, io.Discard, d.Output()) })
		interrupt = func() {
			cancel()
			daemon.Wait()
		}
		d.Cleanup(interrupt)
		return interrupt
	}
	before := d.shuffle("before")
	d.inject(fault.KillMember, 1)
	interrupt := start()
	d.awaitHealth()
	d.inject(fault.KillMember, 0)
	during := d.shuffle("during")
	interrupt()
	start()
	d.shuffle("after")
	if !d.remembers(before) || !d.remembers(during) {
		t.Fatal("a coflow was lost")
	}
}

// awaitHealth returns once no member shows a problem.
func (d runbookTest) awaitHealth() {
	for {
		status, err := d.Admin.Admin().GetStatus(d.ctx, &apiv1.GetStatusRequest{})
		d.must(err)
		if !slices.ContainsFunc(status.Members, func(m *apiv1.Member) bool { return m.Problem != "" }) {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestRunbookRecoversFromALostMajority(t *testing.T) {
	d := newRunbookTest(t)
	before := d.shuffle("before")
	d.exits(0, "leader", d.asAdmin("member", "lead", "c0")...) // so that it is known to have everything
	replacements := []func() error{d.inject(fault.WipeMember, 1), d.inject(fault.WipeMember, 2)}
	d.exits(0, "unreachable", d.asAdmin("member", "list")...)
	d.exits(2, "--yes", d.on("c0", "recover")...)
	d.exits(1, "in use", d.on("c0", "recover", "--yes")...)
	restart := d.inject(fault.KillMember, 0)
	d.exits(1, "is empty", d.on("c1", "recover", "--yes")...)
	d.exits(0, "c0 is now the only member", d.on("c0", "recover", "--yes")...)
	d.must(restart())
	for i, start := range replacements {
		d.must(start())
		m := d.Config.Coordinators[i+1]
		d.exits(0, m.Name, d.asAdmin("member", "add", m.Name, m.Raft)...)
	}
	d.inject(fault.KillMember, 0)
	d.shuffle("after")
	if !d.remembers(before) {
		t.Fatal("a coflow was lost")
	}
}

func TestRunbookRestoresABackup(t *testing.T) {
	d := newRunbookTest(t)
	saved := d.shuffle("saved")
	file := filepath.Join(t.TempDir(), "registry.backup")
	d.exits(0, "saved", d.asAdmin("backup", file)...)
	lost := d.shuffle("lost")
	restart := d.inject(fault.WipeMember, 0)
	d.exits(1, "stop every member", d.on("c0", "restore", file, "--yes")...)
	d.inject(fault.WipeMember, 1)
	d.inject(fault.WipeMember, 2)
	d.exits(2, "not a whole backup", d.on("c0", "restore", d.Layout.CA(), "--yes")...)
	namesake, foreign := newRunbookTest(t), file+".foreign"
	namesake.exits(0, "saved", namesake.asAdmin("backup", foreign)...)
	d.exits(2, "another cluster named", d.on("c0", "restore", foreign, "--yes")...)
	d.exits(0, "1 tenants, 2 hosts", d.on("c0", "restore", file, "--yes")...)
	d.must(restart())

	after := d.shuffle("after")
	d.must(d.AwaitLeases(d.ctx))
	status, err := d.Admin.Admin().GetStatus(d.ctx, &apiv1.GetStatusRequest{})
	d.must(err)
	if after.ID <= lost.ID || status.Epoch == 0 || !d.remembers(saved) || d.remembers(lost) {
		t.Fatalf("coflow %d follows the lost %d in epoch %d, or the wrong ones are remembered", after.ID, lost.ID, status.Epoch)
	}
}
