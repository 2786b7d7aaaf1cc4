//go:build linux

package members

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Every coordinator's disk is lost, and they are started again, as systemd or Kubernetes would do unasked. The agents
// run on. The coordinators may wait for an operator, or form a new cluster; but if they do, it must give right answers.
func TestAClusterThatFormsAgainConfusesNoCoflowWithAnOldOne(t *testing.T) {
	s := newSite(t, 3, 2)
	s.start("c0", "c1", "c2", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	ads := s.connect("ads")
	old := s.register(ads, "unfinished")
	s.must(s.transfer(s.within(10*time.Second), ads, old, "the old coflow's bytes"))

	s.kill("c0", "c1", "c2")
	for _, name := range s.members {
		s.must(os.RemoveAll(s.disk(name)))
	}
	s.start("c0", "c1", "c2")
	search := s.connect("search")
	fresh, err := search.Register(s.within(10*time.Second), client.Registration{Name: "new"})
	if err != nil {
		t.Skipf("no cluster forms: %v", err)
	}
	if fresh.ID == old.ID {
		t.Errorf("coflow %d of ads and its ticket are still in use, and search was given the same ID", old.ID)
	}
	if ended, err := search.SealAndWait(s.within(5*time.Second), fresh.ID, client.FirstFlows(1)); err == nil {
		t.Errorf("the new coflow is %v with %d bytes, and nobody has opened its flow", ended.State, ended.Service)
	}
}

// The same, after the old cluster had changed its leader a few times.
func TestAClusterThatFormsAgainIsObeyedByTheAgents(t *testing.T) {
	s := newSite(t, 3, 2)
	s.start("c0", "c1", "c2", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	for _, name := range []string{"c1", "c2", "c0", "c1"} {
		s.run("member", "lead", name)
		s.awaitHealth(3)
	}
	ads := s.connect("ads")
	s.run("doctor", "--wait", "20s")

	s.kill("c0", "c1", "c2")
	for _, name := range s.members {
		s.must(os.RemoveAll(s.disk(name)))
	}
	s.start("c0", "c1", "c2")
	fresh, err := ads.Register(s.within(10*time.Second), client.Registration{Name: "new"})
	if err != nil {
		t.Skipf("no cluster forms: %v", err)
	}
	if err := s.transfer(s.within(10*time.Second), ads, fresh, "bytes"); err != nil {
		t.Errorf("the flow of a new coflow fails: %v", err)
	}
	if _, err := ads.SealAndWait(s.within(15*time.Second), fresh.ID, client.FirstFlows(1)); err != nil {
		out, _ := s.try("status", "--hosts")
		t.Errorf("a coflow whose flow was delivered does not complete: %v\n%s", err, out)
	}
}

// The coordinators lose even their notes of an earlier life, as when their machines are set up again from the first
// day's files. Nothing tells them that there was one.
func TestAClusterWithNoNotesTakesNothingOfTheLastLife(t *testing.T) {
	for _, agents := range []string{"run on", "restart"} {
		t.Run(agents, func(t *testing.T) {
			s := newSite(t, 1, 2)
			s.start("c0", "h0", "h1")
			s.run("doctor", "--wait", "20s")
			ads := s.connect("ads")
			old := s.register(ads, "unfinished")
			s.must(s.transfer(s.within(10*time.Second), ads, old, "the old coflow's bytes"))

			s.kill("c0")
			if agents == "restart" {
				s.stop("h0", "h1") // They save their acknowledgements.
				s.start("h0", "h1")
			}
			s.must(os.RemoveAll(s.disk("c0")))
			s.must(os.RemoveAll(filepath.Join(s.home("c0"), "formed")))
			s.start("c0")
			search := s.connect("search")
			fresh := s.register(search, "new")
			if fresh.ID <= old.ID {
				t.Errorf("the new coflow is %d and the old one %d", fresh.ID, old.ID)
			}
			_, err := search.Seal(s.within(10*time.Second), fresh.ID, client.FirstFlows(1))
			s.must(err)
			s.run("doctor", "--wait", "20s")
			if err := s.transfer(s.within(10*time.Second), ads, old, "more of the old"); err == nil || !strings.Contains(err.Error(), "another life") {
				t.Errorf("a flow with the old ticket ended with %v", err)
			}
			if ended, err := search.Wait(s.within(6*time.Second), fresh.ID); err == nil {
				t.Fatalf("the new coflow is %v with %d bytes, and nobody has opened its flow", ended.State, ended.Service)
			}
			s.must(s.transfer(s.within(10*time.Second), search, fresh, "new"))
			if ended, err := search.Wait(s.within(20*time.Second), fresh.ID); err != nil || ended.Service != 3 {
				t.Errorf("after a flow of 3 bytes the new coflow has %d, and the error %v", ended.Service, err)
			}
		})
	}
}

// X22. As above, but the job that holds the old ID belongs to the same tenant.
func TestAnIDOfTheLastLifeNamesNoNewCoflow(t *testing.T) {
	s := newSite(t, 1, 0)
	s.start("c0")
	ads := s.connect("ads")
	old := s.register(ads, "unfinished")
	s.kill("c0")
	s.must(os.RemoveAll(s.disk("c0")))
	s.must(os.RemoveAll(filepath.Join(s.home("c0"), "formed")))
	s.start("c0")
	_, err := ads.SealAndWait(s.within(20*time.Second), s.register(ads, "new").ID, client.FirstFlows(0))
	s.must(err)
	if _, err := ads.Wait(s.within(5*time.Second), old.ID); err == nil {
		t.Errorf("a job that waits for coflow %d of the last life is told that it is complete", old.ID)
	}
}

// C30. The only member comes back with an old disk, so the life goes on, and the agents remember what the disk has lost.
func TestAnOldDiskRepeatsNoID(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	ads := s.connect("ads")
	s.register(ads, "kept")
	rewind := s.copyDisk("c0")
	s.kill("c0")
	s.start("c0")
	lost := s.register(ads, "lost")
	s.must(s.transfer(s.within(10*time.Second), ads, lost, "the lost coflow's bytes"))
	s.kill("c0")
	rewind()
	s.must(os.RemoveAll(filepath.Join(s.home("c0"), "formed"))) // It would give the old disk away.
	s.start("c0")
	fresh := s.register(ads, "new")
	if fresh.ID == lost.ID {
		t.Errorf("ID %d was given out twice", lost.ID)
	}
	if ended, err := ads.SealAndWait(s.within(3*time.Second), fresh.ID, client.FirstFlows(1)); err == nil {
		t.Errorf("the new coflow is %v with %d bytes, and nobody has opened its flow", ended.State, ended.Service)
	}
}

// A tenant that was created after a backup still holds tickets, which name it by its number.
func TestARestoreGivesNoTenantsNumberTwice(t *testing.T) {
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitHealth(1)
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	numberOfNew := func(tenant string) coflow.Tenant {
		s.run("tenant", "set", tenant)
		admin := s.connect("admin")
		token, err := admin.Admin().CreateToken(s.within(10*time.Second), &apiv1.CreateTokenRequest{Tenant: tenant})
		s.must(err)
		ticket, err := admin.As(token.Token).StandingTicket(s.within(10 * time.Second))
		s.must(err)
		claims, err := trust.ReadTicket(ticket)
		s.must(err)
		return claims.Tenant
	}
	lost := numberOfNew("lost")
	s.kill("c0")
	s.must(os.RemoveAll(s.disk("c0")))
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0")
	s.awaitHealth(1)
	if numberOfNew("next") == lost {
		t.Errorf("the tickets of a tenant that the restore has undone now stand for another, number %d", lost)
	}
}

func TestARestoreBringsBackNoForgottenCoflow(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitHealth(1)
	s.run("register", "nightly", "--tenant", "ads")
	s.run("settings", "--retain-for", "5s")
	s.run("seal", "nightly", "--tenant", "ads", "--flows", "0")
	s.run("wait", "nightly", "--tenant", "ads")
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	s.kill("c0")
	time.Sleep(6 * time.Second)
	s.must(os.RemoveAll(s.disk("c0")))
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0")
	s.awaitHealth(1)
	if out, err := s.try("wait", "nightly", "--tenant", "ads"); err == nil {
		t.Errorf("the next run of that name would pass for complete: %s", out)
	}
}

// X95. A token that was made after a backup has leaked. The restored cluster refuses it, but agents take its standing tickets.
func TestATokenThatARestoreHasUndoneCanBeRevoked(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitHealth(1)
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	leaked, err := s.connect("admin").Admin().CreateToken(s.within(10*time.Second), &apiv1.CreateTokenRequest{Tenant: "ads"})
	s.must(err)
	ticket, err := s.connect("admin").As(leaked.Token).StandingTicket(s.within(10 * time.Second))
	s.must(err)
	before, err := trust.ReadTicket(ticket)
	s.must(err)
	s.kill("c0")
	s.must(os.RemoveAll(s.disk("c0")))
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0")
	s.awaitHealth(1)
	after, err := trust.ReadTicket(s.register(s.connect("ads"), "job").Ticket)
	s.must(err)
	_, err = s.connect("admin").Admin().RevokeToken(s.within(10*time.Second), &apiv1.RevokeTokenRequest{Id: leaked.Id})
	if err != nil && after.Life == before.Life { // A new life would void the ticket too.
		t.Errorf("the token's standing ticket cannot be revoked: %v", err)
	}
}

// X20. The coordinators start once without their volumes, and so form a new cluster, which the agents follow. Then the
// volumes are back.
func TestAClusterThatGetsItsDisksBackIsObeyedByTheAgents(t *testing.T) { regainDisks(t, true) }

// X21. The same, but the members have no notes of it, so that the epoch stays low and the agents have to be restarted.
// A ticket of the life in between is then newer than all that the leader says.
func TestNoTicketLeadsAnAgentOutOfItsLeadersLife(t *testing.T) { regainDisks(t, false) }

// X30. The same, and the agents restart once more after they have saved the old life's directory.
func TestNoTicketLeadsARestartedAgentOutOfItsLife(t *testing.T) {
	restart := func(s *site, old client.Coflow, lose func()) {
		s.awaitSaved(old.Ticket, s.agentStates()...)
		s.stop("h0", "h1")
		lose()
		s.start("h0", "h1")
	}
	t.Run("that has no leader", func(t *testing.T) {
		t.Parallel()
		s, ads, waiting, stray := regainedSite(t, false)
		s.run("doctor", "--wait", "20s")
		restart(s, waiting, func() { s.kill(s.members...) })
		checkLives(s, ads, waiting, stray, func() { s.start(s.members...) })
	})
	t.Run("that has never seen the other", func(t *testing.T) {
		t.Parallel()
		s, ads, waiting, stray := regainedSite(t, false)
		s.run("doctor", "--wait", "20s")
		restart(s, waiting, func() {
			s.must(os.RemoveAll(s.disk("h0")))
			s.must(os.RemoveAll(s.disk("h1")))
		})
		s.awaitSaved(waiting.Ticket, s.agentStates()...)
		checkLives(s, ads, waiting, stray, func() {})
	})
}

func regainDisks(t *testing.T, withNotes bool) {
	s, ads, waiting, stray := regainedSite(t, withNotes)
	s.run("doctor", "--wait", "20s")
	checkLives(s, ads, waiting, stray, func() {})
}

// regainedSite returns a cluster that is back in its first life, with a coflow of that life and one of the life in between.
func regainedSite(t *testing.T, withNotes bool) (_ *site, _ *client.Client, _, _ client.Coflow) {
	s := newSite(t, 3, 2)
	s.start("c0", "c1", "c2", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	ads := s.connect("ads")
	waiting := s.register(ads, "waiting")

	s.kill(s.members...)
	for _, name := range s.members {
		s.must(os.Rename(s.disk(name), s.disk(name)+".unmounted"))
	}
	s.start(s.members...)
	s.run("doctor", "--wait", "20s")
	stray := s.register(ads, "stray")
	files := s.agentStates()
	for _, name := range s.members {
		files = append(files, filepath.Join(s.home(name), "formed"))
	}
	s.awaitSaved(stray.Ticket, files...)
	s.kill(s.members...)
	for _, name := range s.members {
		s.must(os.RemoveAll(s.disk(name)))
		s.must(os.Rename(s.disk(name)+".unmounted", s.disk(name)))
		if !withNotes {
			s.must(os.Remove(filepath.Join(s.home(name), "formed")))
		}
	}
	s.start(s.members...)
	if !withNotes {
		s.stop("h0", "h1")
		s.start("h0", "h1")
	}
	return s, ads, waiting, stray
}

// checkLives uses the tickets of both coflows. It calls startMembers before it needs them.
func checkLives(s *site, ads *client.Client, waiting, stray client.Coflow, startMembers func()) {
	if err := s.transfer(s.within(10*time.Second), ads, stray, "bytes"); err == nil || !strings.Contains(err.Error(), "another life") {
		s.Errorf("a flow with a ticket of the life in between ended with %v", err)
	}
	s.must(s.transfer(s.within(10*time.Second), ads, waiting, "bytes"))
	startMembers()
	if _, err := ads.SealAndWait(s.within(15*time.Second), waiting.ID, client.FirstFlows(1)); err != nil {
		s.Errorf("a coflow whose flow was delivered does not complete: %v", err)
	}
}

func (s *site) agentStates() []string {
	return []string{filepath.Join(s.disk("h0"), "agent.json"), filepath.Join(s.disk("h1"), "agent.json")}
}

// awaitSaved returns once every file names the ticket's life.
func (s *site) awaitSaved(ticket string, files ...string) {
	claims, err := trust.ReadTicket(ticket)
	s.must(err)
	for _, file := range files {
		if !eventually(30*time.Second, func() bool {
			text, _ := os.ReadFile(file)
			return regexp.MustCompile(fmt.Sprint(`("Life":|"epoch":)`, claims.Life)).Match(text)
		}) {
			s.must(fmt.Errorf("%s does not name life %d", file, claims.Life))
		}
	}
}
