//go:build linux

package clocks_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// newSiteWithNamespaces needs a kernel that puts a process into its new time namespace at an exec.
func newSiteWithNamespaces(t *testing.T) *site {
	testenv.Long(t)
	testenv.Need(t, "unshare", "mount")
	if os.Geteuid() != 0 {
		testenv.Missing(t, "time namespaces need root")
	}
	const ahead = 1e9
	out, err := exec.Command("unshare", "--mount", "--time", fmt.Sprint("--boottime=", int(ahead)), "sh", "-c",
		`read up rest </proc/uptime && mount --bind /dev/null /proc/$$/timens_offsets && echo $up`).Output()
	var up float64
	_, _ = fmt.Sscan(string(out), &up)
	if err != nil || up < ahead {
		t.Skip("this kernel has no such time namespaces:", err)
	}
	return newSite(t)
}

// setMonotonic starts a node's next process in a time namespace. A disguised one cannot see that, and takes its clock for
// that of a machine of its own.
func (s *site) setMonotonic(ahead time.Duration, node string, disguised bool) {
	path := filepath.Join(s.clocks, node)
	s.check(os.WriteFile(path+".monotonic", fmt.Append(nil, int64(ahead/time.Second)), 0o600))
	if disguised {
		s.check(os.WriteFile(path+".name", []byte(node), 0o600))
	}
}

// moveMembersApart gives each member a machine of its own, whose clock the others have read.
func (s *site) moveMembersApart() {
	start := s.inject(fault.KillCoordinators, 0)
	for i, node := range members {
		s.setMonotonic(time.Duration(i+1)*day, node, true)
	}
	start()
	s.register()
	s.awaitMembers()
	time.Sleep(5 * time.Second)
}

// moveLeadership tries until it has worked.
func (s *site) moveLeadership(to int) {
	for must(s.Leader(s.ctx)) != to {
		_, _ = client.Service(s.Admin, apiv1.NewMembershipServiceClient).MoveLeadership(s.ctx, &apiv1.MoveLeadershipRequest{Name: members[to]})
		time.Sleep(100 * time.Millisecond)
	}
}

// wantEnd gives the word only if it wants the coflow complete, since nothing else may decide that. Those coflows are the ones
// that are younger than every agent, and only their counts may become exact.
func (s *site) wantEnd(cf client.Coflow, want client.State) {
	s.Helper()
	ended, err := s.job.SealAndWait(s.ctx, cf.ID, client.Seal{Tunnels: true, Received: want == client.Complete})
	if ended.State != want || want == client.Unverified && !strings.Contains(ended.Reason, verdict.NoWord) {
		s.Errorf("the coflow is %v (%v), want %v", ended.State, err, want)
	}
	s.check(cluster.AwaitFinalCounts(s.ctx, s.job))
	if shown := must(s.job.Get(s.ctx, cf.ID)); shown.ServiceIsLowerBound != (want == client.Unverified) {
		s.Errorf("once later counts are exact, the coflow is %+v", shown)
	}
}

// N84. Both clocks of c0 stand still while h0 reboots, as those of a virtual machine do while it is paused.
func TestALeaderWhoseClocksStoodStillHidesNoReboot(t *testing.T) {
	s := newSiteWithNamespaces(t)
	s.moveMembersApart()
	before := time.Now()
	cf := s.registerConnections()
	start := s.inject(fault.KillCoordinators, 0)
	s.inject(fault.RebootHost, 0)()
	pause := time.Since(before).Truncate(time.Second) + 4*time.Second
	time.Sleep(pause - time.Since(before) + time.Second)
	s.setMonotonic(day-pause, "c0", true)
	s.setClocks(-pause, "c0")
	start()
	s.moveLeadership(0)
	s.check(s.AwaitLeases(s.ctx))
	s.wantEnd(cf, client.Unverified)
}

// N60. Each leader runs on another machine. The first never hears h0's new agent.
func TestLeadersOnOtherMachinesGoByTheWordAfterAReboot(t *testing.T) {
	s := newSiteWithNamespaces(t)
	older := s.registerConnections()
	start := s.inject(fault.KillCoordinators, 0)
	s.inject(fault.RebootHost, 0)()
	resume := s.inject(fault.PauseAgent, 0)
	start()
	s.moveMembersApart()
	unheard := s.registerConnections()
	restart := s.inject(fault.KillLeader, 0)
	s.register()
	resume()
	s.wantEnd(unheard, client.Unverified)
	s.wantEnd(older, client.Unverified)

	restart()
	s.awaitMembers()
	resume = s.inject(fault.PauseAgent, 0)
	younger := s.registerConnections()
	s.inject(fault.KillLeader, 0)
	s.register()
	resume()
	s.wantEnd(younger, client.Complete)
}

// N85. A container can shift the monotonic clock.
func TestAnAgentInANewTimeNamespaceHidesNoReboot(t *testing.T) {
	s := newSiteWithNamespaces(t)
	time.Sleep(2 * time.Second) // The agent saves its state, so that its successor is not blank.
	older := s.registerConnections()
	start := s.inject(fault.KillCoordinators, 0)
	s.inject(fault.RebootHost, 0)()
	time.Sleep(time.Second) // The agent writes its files.
	restart := s.inject(fault.KillAgent, 0)
	s.setMonotonic(time.Hour, "h0", false)
	restart()
	start()
	s.check(s.AwaitLeases(s.ctx))
	s.wantEnd(older, client.Unverified)
	s.wantEnd(s.registerConnections(), client.Complete)
}

// awaitExpiry fails unless h0 soon refuses a ticket.
func (s *site) awaitExpiry(ticket string) {
	s.Helper()
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		entrance, err := tunnel.Open(s.ctx, must(s.TunnelAPI(0)), tunnel.Request{Ticket: ticket, Host: "h1", Port: serverPort})
		if err == nil {
			entrance.Close()
		} else if strings.Contains(err.Error(), "expired ticket") {
			return
		}
	}
	s.Error("the ticket still works")
}

// N86. No clock jumps: 15 days pass, in which every coordinator's machine reboots. One coflow stays unfinished.
func TestAnOldCoflowKeepsNoTicketAlive(t *testing.T) {
	s := newSiteWithNamespaces(t)
	cf := s.registerConnections()
	start := s.inject(fault.KillCoordinators, 0)
	s.setClocks(15*day, everyone...)
	for _, node := range members {
		s.setMonotonic(0, node, true)
	}
	start()
	s.register()
	s.inject(fault.KillAgent, 0)() // It forgets what the last leader's clock said.
	s.register()
	time.Sleep(2 * time.Second)
	s.check(s.AwaitLeases(s.ctx))
	s.awaitExpiry(cf.Ticket)
}

// N87. The cluster forgets a revocation once the token's tickets have expired by the leader's clock.
func TestAJumpOfTheClocksRevivesNoRevokedTicket(t *testing.T) {
	s := newSite(t)
	s.register()
	admin := s.Admin.Admin()
	var tokens [2]*apiv1.CreateTokenResponse
	for i := range tokens {
		tokens[i] = must(admin.CreateToken(s.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	}
	thief := s.Admin.As(tokens[0].Token)
	defer thief.Close()
	ticket := must(thief.StandingTicket(s.ctx))
	must(admin.RevokeToken(s.ctx, &apiv1.RevokeTokenRequest{Id: tokens[0].Id}))
	s.setClocks(15*day, everyone...)
	must(admin.RevokeToken(s.ctx, &apiv1.RevokeTokenRequest{Id: tokens[1].Id}))
	s.awaitExpiry(ticket)
}
