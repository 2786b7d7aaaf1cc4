//go:build linux

package disks

import (
	"errors"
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
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestTheRunbookUnderOpenFlows(t *testing.T) {
	for _, procedure := range []string{"trust-disk", "recover", "recover-behind", "restore"} {
		t.Run(procedure, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, 2)
			s.start("c0", "c1", "c2", "h0", "h1")
			s.awaitHealth(3)
			s.run("member", "lead", "c0")
			s.awaitReady("h0", "h1")
			c := s.connect("ads")
			early, delivered := s.register(c, "early"), s.register(c, "delivered")
			finishEarly := s.longFlow(c, early)
			backup := filepath.Join(s.dir, "backup")
			time.Sleep(time.Second)
			s.run("backup", backup)
			if procedure == "recover-behind" {
				s.kill("c2")
			}
			s.must(s.transfer(s.within(5*time.Second), c, delivered, "text"))
			late := s.register(c, "late")
			finishLate := s.longFlow(c, late)
			for _, capacity := range []string{"900Mbps", "800Mbps", "700Mbps"} {
				s.run("host", "set", "h1", "--capacity", capacity)
			}
			s.run("host", "drain", "h1")
			time.Sleep(2 * time.Second)
			lost := procedure == "restore" || procedure == "recover-behind"
			if procedure == "trust-disk" {
				s.kill("c0", "c1")
				s.startWith("c1", "--trust-disk")
				s.describeNewcomers(filepath.Join(s.dir, "new.toml"), "c3")
				s.start("c3")
				s.add("c3")
				s.run("member", "remove", "c0")
				s.stop("c1")
				s.start("c1")
			} else {
				s.kill("c0", "c1")
				if s.Node("c2").PID() != 0 {
					s.stop("c2")
				}
				time.Sleep(3 * time.Second)
				if procedure == "restore" {
					for _, name := range s.members {
						s.must(os.RemoveAll(s.disk(name)))
					}
					s.run("restore", backup, "--yes", "--config", s.config("c2"))
				} else {
					s.run("recover", "--yes", "--config", s.config("c2"))
				}
				s.start("c2")
				s.awaitReady("c2", "h0", "h1")
				s.start("c0", "c1")
				s.add("c0")
				s.add("c1")
			}
			s.awaitHealth(3)
			s.awaitReady("h0", "h1")
			if !lost {
				s.run("host", "resume", "h1")
			}
			time.Sleep(1500 * time.Millisecond)
			fresh := s.register(c, "fresh")
			if fresh.ID <= late.ID {
				t.Errorf("ID %d comes after %d", fresh.ID, late.ID)
			}
			s.must(s.transfer(s.within(5*time.Second), c, fresh, "text"))
			s.run("host", "drain", "h1")
			time.Sleep(1500 * time.Millisecond)
			if err := s.transfer(s.within(5*time.Second), c, s.register(c, "refused"), "text"); !errors.Is(err, client.ErrDraining) {
				t.Errorf("a drain after the procedure: %v", err)
			}
			_, findings := s.doctor()
			t.Log("doctor: ", findings)
			n, pause, err := finishEarly()
			t.Logf("early: %d bytes, pause %v, %v", n, pause, err)
			s.must(err)
			m, pause, err := finishLate()
			t.Logf("late: %d bytes, pause %v, %v", m, pause, err)
			for _, cf := range []client.Coflow{early, delivered, late, fresh} {
				end, err := c.SealAndWait(s.within(8*time.Second), cf.ID, client.FirstFlows(1))
				t.Logf("%s: %v, %d bytes, %v", cf.Name, end.State, end.Service, err)
				if err != nil && !(lost && (cf.ID == late.ID || cf.ID == delivered.ID)) {
					t.Fail()
				}
			}
		})
	}
}

// It changes the firewall, so it runs only in a network namespace of its own.
func TestAHiddenLeaderHandsOverInTime(t *testing.T) {
	testenv.Long(t)
	needIsolation(t)
	testenv.Need(t, "nft")
	t.Parallel() // It mostly waits.
	for _, rule := range []string{"daddr %s tcp dport %s drop", "saddr %s tcp sport %s drop", "daddr %s tcp dport %s reject with tcp reset"} {
		s := newSite(t, 3, 2)
		s.start("c0", "c1", "c2", "h0", "h1")
		var took []time.Duration
		for range 4 {
			leader := s.awaitHealth(3)
			s.awaitReady("h0", "h1")
			time.Sleep(2500 * time.Millisecond)
			host, port, _ := net.SplitHostPort(s.address(leader, agentsPort))
			s.shell("nft", "add table ip hide; add chain ip hide in { type filter hook input priority 0; }; add rule ip hide in ip "+fmt.Sprintf(rule, host, port))
			began := time.Now()
			other := s.members[(slices.Index(s.members, leader)+1)%3]
			seen := len(s.log(other))
			moved := eventually(15*time.Second, func() bool { return strings.Contains(s.log(other)[seen:], "new leader") })
			after := time.Since(began) // The firewall's removal waits for every core of the machine, and is no part of a handover.
			took = append(took, after.Round(100*time.Millisecond))
			_ = exec.Command("nft", "delete table ip hide").Run()
			if !moved || after > 4500*time.Millisecond {
				t.Errorf("%s: moved=%v after %v", rule, moved, after)
			}
		}
		t.Log(rule, took)
		s.kill("c0", "c1", "c2", "h0", "h1")
	}
}

func (s *site) join(name string) string {
	token := filepath.Join(s.dir, "join.token")
	s.must(os.WriteFile(token, []byte(field(s, s.run("token", "invite", "--json"), "token")), 0o600))
	return s.run("join", "--token-file", token, "--dir", s.home(name), "--name", name, "--address", s.address(name, peersPort), "--capacity", "1Gbps")
}

// h2 joined after the backup, and its agent still runs when a new host, h1, joins the restored cluster.
func TestARestoreGivesNoHostsNumberTwice(t *testing.T) {
	for _, stale := range []bool{false, true} {
		t.Run(fmt.Sprint("stale=", stale), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, 1)
			s.start("c0", "c1", "c2", "h0")
			s.awaitHealth(3)
			backup := filepath.Join(s.dir, "backup")
			s.run("backup", backup)
			s.join("h2")
			s.start("h2")
			s.awaitReady("h0", "h2")
			if !stale {
				s.stop("h2")
			}
			s.kill(s.members...)
			for _, name := range s.members {
				s.must(os.RemoveAll(s.disk(name)))
			}
			s.run("restore", backup, "--yes", "--config", s.config("c0"))
			s.start(s.members...)
			s.add("c1")
			s.add("c2")
			s.awaitReady("h0")
			time.Sleep(3 * time.Second)
			s.join("h1")
			s.start("h1")
			s.awaitReady("h1")
			c := s.connect("ads")
			for _, leader := range []string{"c1", "c2", "c0", "c1", "c2", "c0"} {
				s.run("member", "lead", leader)
				time.Sleep(2 * time.Second)
				cf := s.register(c, "")
				if err := s.transfer(s.within(5*time.Second), c, cf, "for h1"); err != nil {
					cf = s.register(c, "")
					w, _ := c.OnHost(s.socket("h0")).Send(s.within(3*time.Second), cf.Ticket, client.Flow{}, "h1")
					r, _ := c.OnHost(s.socket("h2")).Receive(s.within(3*time.Second), cf.Ticket, client.Flow{})
					go func() { _, _ = io.WriteString(w, "for h1"); _ = w.Close() }()
					got, _ := io.ReadAll(r)
					passed, findings := s.doctor()
					t.Fatalf("from h0 to h1: %v\nh2 read %q of the next flow to h1\nh1 listens at %s\n%s\ndoctor passes: %v %s",
						err, got, s.address("h1", peersPort), s.run("host", "list"), passed, findings)
				}
			}
		})
	}
}
