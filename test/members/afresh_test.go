//go:build linux

package members

import (
	"os"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Every coordinator's disk is lost, and they are started again, as systemd or Kubernetes would do unasked. The agents
// run on. The coordinators may wait for an operator, or form a new cluster; but if they do, it must give right answers.
func TestAClusterThatFormsAgainConfusesNoCoflowWithAnOldOne(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "C2", Symptom: "was given the same ID|nobody has opened its flow", Sometimes: true}) {
		return
	}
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
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "C2", Symptom: "the flow of a new coflow fails|does not complete", Sometimes: true}) {
		return
	}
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
