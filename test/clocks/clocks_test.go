//go:build linux

// Package clocks_test sets the wall clocks of real nodes wrong. The script "build" says how.
package clocks_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	day        = 24 * time.Hour
	year       = 365 * day
	serverPort = 8080
	// binaryVariable passes the binary on to a known bug's test, which runs in a process of its own.
	binaryVariable = "CLOCKS_BINARY"
)

var (
	members  = []string{"c0", "c1", "c2"}
	everyone = []string{"c0", "c1", "c2", "h0", "h1"}
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	flag.Parse()
	if testing.Short() || os.Getenv(binaryVariable) != "" {
		os.Exit(m.Run())
	}
	dir := must(os.MkdirTemp("", "clocks"))
	os.Setenv(binaryVariable, filepath.Join(dir, "shufflefair"))
	if out, err := exec.Command("./build", "../..", os.Getenv(binaryVariable)).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	code := m.Run()
	os.RemoveAll(dir)
	os.Exit(code)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A site has three coordinators and two hosts.
type site struct {
	*testing.T
	*cluster.Cluster
	ctx    context.Context
	job    *client.Client
	clocks string // a directory with a file for each node
}

// nodeScript takes the directory of clocks and the binary. See setMonotonic for the node's other two files.
const nodeScript = `#!/bin/sh
export WALL_CLOCK_SHIFT='%s'/$(basename "$2")
set -- '%s' "$@"
if [ -e "$WALL_CLOCK_SHIFT.name" ]; then
	set -- unshare --mount sh -c 'mount --bind "$0" /proc/$$/timens_offsets && exec "$@"' "$WALL_CLOCK_SHIFT.name" "$@"
fi
if [ -e "$WALL_CLOCK_SHIFT.monotonic" ]; then
	set -- unshare --time --monotonic="$(cat "$WALL_CLOCK_SHIFT.monotonic")" "$@"
fi
exec "$@"
`

func newSite(t *testing.T) *site {
	testenv.Long(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	s := &site{T: t, ctx: ctx, clocks: t.TempDir()}
	s.setClocks(0, everyone...)
	// The script tells each node where its clock is.
	script := filepath.Join(s.clocks, "node")
	text := fmt.Sprintf(nodeScript, s.clocks, os.Getenv(binaryVariable))
	// Another process writes it, since a file cannot be run while a child of ours may have inherited it open.
	must(exec.Command("sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, script, text).Output())
	s.Cluster = cluster.ForTest(t, cluster.Options{
		Hosts:      2,
		Executable: func(string) string { return script },
		Edit:       func(c *config.Cluster) { c.TunnelPorts = config.Ports{{First: serverPort, Last: serverPort}} },
	})
	s.job = s.Client(cluster.DefaultTenant, 0)
	return s
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) setClocks(ahead time.Duration, nodes ...string) {
	for _, node := range nodes {
		f := must(os.OpenFile(filepath.Join(s.clocks, node), os.O_WRONLY|os.O_CREATE, 0o600))
		s.check(errors.Join(binary.Write(f, binary.NativeEndian, int64(ahead/time.Second)), f.Close()))
	}
}

func (s *site) inject(kind fault.Kind, target int) (undo func()) {
	s.Helper()
	end, err := s.Inject(s.ctx, kind, target)
	s.check(err)
	return func() { s.Helper(); s.check(end()) }
}

func (s *site) registerConnections() client.Coflow { return s.register("h0") }

func (s *site) register(entrances ...string) client.Coflow {
	s.Helper()
	cf, err := s.job.Register(s.ctx, client.Registration{Entrances: entrances})
	s.check(err)
	return cf
}

// begin moves the first half of a flow from h0 to h1. The result moves the rest, and sees the coflow complete.
func (s *site) begin(cf client.Coflow) (finish func()) {
	s.Helper()
	const first, second = "before the jump, ", "and after it"
	w, err := s.job.Send(s.ctx, cf.Ticket, client.Flow{}, "h1")
	s.check(err)
	r, err := s.Client(cluster.DefaultTenant, 1).Receive(s.ctx, cf.Ticket, client.Flow{})
	s.check(err)
	_, err = io.WriteString(w, first)
	s.check(err)
	got := make([]byte, len(first))
	_, err = io.ReadFull(r, got)
	s.check(err)
	return func() {
		s.Helper()
		sent := make(chan error, 1)
		go func() {
			_, err := io.WriteString(w, second)
			sent <- errors.Join(err, w.Close())
		}()
		rest, err := io.ReadAll(r)
		s.check(errors.Join(err, <-sent, r.Close()))
		ended, err := s.job.SealAndWait(s.ctx, cf.ID, client.FirstFlows(1))
		s.check(err)
		for ended.Service == client.Withheld { // A new leader has yet to hear its hosts.
			ended = must(s.job.Get(s.ctx, cf.ID))
		}
		if text := string(got) + string(rest); text != first+second || ended.Service != int64(len(text)) {
			s.Errorf("the reader got %q, and the count is %d", text, ended.Service)
		}
	}
}

func (s *site) shuffle() client.Coflow {
	s.Helper()
	cf := s.register()
	s.begin(cf)()
	return cf
}

// eachClock runs a test for each choice of nodes and each jump.
func eachClock(t *testing.T, jumps []time.Duration, test func(s *site, jump time.Duration, nodes []string)) {
	t.Parallel()
	for _, whose := range []string{"an agent", "a follower", "the leader", "all"} {
		for _, jump := range jumps {
			t.Run(fmt.Sprint(whose, " by ", jump), func(t *testing.T) {
				s := newSite(t)
				leader := must(s.Leader(s.ctx))
				test(s, jump, map[string][]string{
					"an agent": {"h1"}, "a follower": {members[(leader+1)%3]}, "the leader": {members[leader]}, "all": everyone,
				}[whose])
			})
		}
	}
}

// Without this, the other tests could pass with clocks that never move.
func TestTheClocksCanBeSet(t *testing.T) {
	s := newSite(t)
	s.setClocks(3*day, members...)
	if ahead := time.Until(s.register().RegisteredAt); ahead.Round(time.Hour) != 3*day {
		t.Errorf("the coordinators' clocks are %v ahead, want three days", ahead)
	}
}

func TestJumpsOfDaysChangeNothing(t *testing.T) {
	eachClock(t, []time.Duration{10 * day, -10 * day}, func(s *site, jump time.Duration, nodes []string) {
		ended, idle := s.shuffle(), s.register()
		for _, ahead := range []time.Duration{jump, 0} {
			finish := s.begin(s.register())
			s.setClocks(ahead, nodes...)
			s.shuffle()
			s.inject(fault.KillAgent, 1)()
			restart := s.inject(fault.KillLeader, 0)
			finish()
			restart()
			s.awaitMembers()
		}
		s.begin(idle)()
		if cf, err := s.job.Get(s.ctx, ended.ID); cf.State != client.Complete {
			s.Errorf("a coflow that completed a moment ago is %v (%v)", cf.State, err)
		}
	})
}

// awaitMembers waits until the cluster could lose another member.
func (s *site) awaitMembers() {
	s.Helper()
	for {
		status, err := s.Admin.Admin().GetStatus(s.ctx, &apiv1.GetStatusRequest{})
		s.check(err)
		if !slices.ContainsFunc(status.Members, func(m *apiv1.Member) bool { return m.Problem != "" }) {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAllIsWellOnceAJumpOfYearsIsUndone(t *testing.T) {
	eachClock(t, []time.Duration{3 * year, -3 * year}, func(s *site, jump time.Duration, nodes []string) {
		finish := s.begin(s.register())
		s.setClocks(jump, nodes...)
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		s.job.Register(ctx, client.Registration{}) // It may fail, since certificates seem to have expired.
		<-ctx.Done()
		s.setClocks(0, nodes...)
		finish()
		s.shuffle()
	})
}

func TestTicketsAreGoodOnceALeadersClockIsPutRight(t *testing.T) {
	s := newSite(t)
	s.setClocks(-30*day, members...)
	s.register()
	s.setClocks(0, members...)
	s.shuffle()
}

func TestAFlowOutlastsAJumpOfWeeks(t *testing.T) {
	s := newSite(t)
	finish := s.begin(s.register())
	s.setClocks(15*day, "h1")
	s.inject(fault.KillAgent, 1)()
	finish()
	s.shuffle()
}

func TestATicketOutlastsAJumpOfTheLeadersClock(t *testing.T) {
	s := newSite(t)
	cf := s.register()
	s.setClocks(15*day, everyone...)
	time.Sleep(2 * time.Second) // The agents hear what the leader's clock says.
	s.begin(cf)()
}

// No process that saw the jump is left. The ticket has expired all the same once no coflow from before the jump is unfinished.
func TestATicketOutlastsAJumpOfTheClocksAndARestartOfEveryNode(t *testing.T) {
	s := newSite(t)
	cf := s.register()
	restarts := []func(){s.inject(fault.KillAgent, 0), s.inject(fault.KillAgent, 1), s.inject(fault.KillCoordinators, 0)}
	s.setClocks(15*day, everyone...)
	restarts[2]()
	s.register() // There is a leader.
	restarts[0]()
	restarts[1]()
	s.check(s.AwaitLeases(s.ctx))
	s.begin(cf)()
	for ; ; time.Sleep(100 * time.Millisecond) {
		s.check(s.ctx.Err())
		_, err := tunnel.Open(s.ctx, must(s.TunnelAPI(0)), tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: serverPort})
		if err != nil && strings.Contains(err.Error(), "expired ticket") {
			return
		}
	}
}

func TestATicketOutlastsTheCorrectionOfTheLeadersClock(t *testing.T) {
	s := newSite(t)
	s.setClocks(-30*day, members...)
	time.Sleep(2 * time.Second)
	cf := s.register()
	s.setClocks(0, members...)
	time.Sleep(2 * time.Second) // The agents hear what the leader's clock says.
	s.begin(cf)()
}

func TestAStandingTicketOutlastsAJumpOfTheLeadersClock(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "N82", Symptom: "expired ticket", Parallel: true}) {
		return
	}
	s := newSite(t)
	ticket := must(s.job.StandingTicket(s.ctx))
	s.setClocks(15*day, everyone...)
	// The ticket must work both before and after the agent hears what the leader's clock says.
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		entrance, err := tunnel.Open(s.ctx, must(s.TunnelAPI(0)), tunnel.Request{Ticket: ticket, Host: "h1", Port: serverPort})
		s.check(err)
		entrance.Close()
	}
}

// A48
func TestAnExpiredTicketHoldsUpNoOtherFlow(t *testing.T) {
	s := newSite(t)
	s.setClocks(-30*day, members...)
	expired := s.register()
	s.setClocks(0, members...)
	good := s.register()
	s.inject(fault.KillCoordinators, 0)
	s.inject(fault.KillAgent, 0)()
	back := time.Now()
	go s.job.Send(s.ctx, expired.Ticket, client.Flow{}, "h1")
	time.Sleep(200 * time.Millisecond)
	s.begin(good)
	if took := time.Since(back); took > 2*time.Second {
		t.Errorf("a good ticket's flow began %v after its agent was back, of which 1 s is excused", took)
	}
}

// loseUpload leaves a tunnel's bytes unread while no coordinator runs. Both agents then lose their disks.
// It calls meanwhile when every node is down, and wants the coflow unverified, since nobody is left who knows of the loss.
func (s *site) loseUpload(meanwhile func()) {
	s.Helper()
	cf := must(s.job.Register(s.ctx, client.Registration{Entrances: []string{"h0"}}))
	server := must(net.Listen("tcp", fmt.Sprint(s.TunnelTarget(1), ":", serverPort)))
	defer server.Close()
	startMembers := s.inject(fault.KillCoordinators, 0)
	entrance, err := tunnel.Open(s.ctx, must(s.TunnelAPI(0)), tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: serverPort, Once: true, AnyUser: true})
	if err != nil {
		startMembers()
		s.Fatal(err)
	}
	defer entrance.Close()
	near := must(net.Dial("tcp", entrance.Address))
	must(io.WriteString(near, "never read"))
	far := must(server.Accept())
	defer far.Close()
	s.check(near.Close())
	startNear, startFar := s.inject(fault.WipeAgent, 0), s.inject(fault.WipeAgent, 1)
	meanwhile()
	startNear()
	startFar()
	startMembers()
	s.check(s.AwaitLeases(s.ctx))
	if ended, err := s.job.SealAndWait(s.ctx, cf.ID, client.Seal{Tunnels: true}); ended.State != client.Unverified {
		s.Errorf("the coflow is %v (%v), although its bytes were never read", ended.State, err)
	}
}

func TestNoClockHidesALostUpload(t *testing.T) {
	t.Parallel()
	for name, jump := range map[string]time.Duration{"right": 0, "ahead": time.Hour, "behind": -time.Hour} {
		for whose, nodes := range map[string][]string{"coordinators": members, "agents": {"h0", "h1"}} {
			t.Run(whose+" "+name, func(t *testing.T) {
				s := newSite(t)
				s.loseUpload(func() {
					s.check(agent.ForgetMemory(string(s.Layout))) // The hosts have rebooted too.
					s.setClocks(jump, nodes...)
				})
			})
		}
	}
}

func TestNoClockFailsASoundCoflow(t *testing.T) {
	t.Parallel()
	for name, jump := range map[string]time.Duration{"right": 0, "ahead": time.Hour, "behind": -time.Hour} {
		for whose, nodes := range map[string][]string{"coordinators": members, "agents": {"h0", "h1"}} {
			t.Run(whose+" "+name, func(t *testing.T) {
				s := newSite(t)
				time.Sleep(time.Second) // Both agents write their files.
				cf, vouched := s.registerConnections(), s.registerConnections()
				starts := []func(){s.inject(fault.KillCoordinators, 0), s.inject(fault.KillAgent, 0), s.inject(fault.KillAgent, 1)}
				s.setClocks(jump, nodes...)
				for _, start := range starts {
					start()
				}
				s.check(s.AwaitLeases(s.ctx))
				s.wantEnd(cf, client.Unverified)
				s.wantEnd(s.registerConnections(), client.Complete)
				_, err := s.job.SealAndWait(s.ctx, vouched.ID, client.Seal{Tunnels: true, Received: true})
				s.check(err)
			})
		}
	}
}

func TestStoppedCoordinatorsHideNoReboot(t *testing.T) {
	s := newSite(t)
	time.Sleep(time.Second) // Both agents write their files.
	cf := s.registerConnections()
	resumeFirst, resumeSecond := s.inject(fault.PauseLeader, 0), s.inject(fault.PauseLeader, 0)
	s.inject(fault.RebootHost, 0)()
	time.Sleep(3 * time.Second)
	resumeSecond()
	resumeFirst()
	s.wantEnd(cf, client.Unverified)
	s.wantEnd(s.registerConnections(), client.Complete)
}
