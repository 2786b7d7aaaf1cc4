//go:build linux

package disks

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
)

func (s *site) certs(name string, arguments ...string) {
	s.Helper()
	s.run(append(append([]string{"certs"}, arguments...), "--config", s.config(name))...)
}

// step is the function of that name in docs/operations.md. It also hands ca.pem to the clients.
func (s *site) step(hosts []string, meanwhile func(), arguments ...string) {
	s.Helper()
	for _, name := range s.members {
		s.certs(name, arguments...)
		meanwhile()
	}
	time.Sleep(2 * time.Second)
	for _, name := range hosts {
		s.certs(name, "renew")
		meanwhile()
	}
	s.must(os.WriteFile(s.path("ca.next"), s.read(filepath.Join(s.home("c0"), "ca.pem")), 0o644))
	s.must(os.Rename(s.path("ca.next"), s.path("ca.pem")))
	if passed, findings := s.doctor("--strict", "--wait", "20s"); !passed {
		s.Fatalf("after %v: %s", arguments, findings)
	}
}

func (s *site) rotate(hosts []string, meanwhile func()) {
	next := filepath.Join(s.dir, fmt.Sprint("next", mathrand.Int()))
	s.certs("c0", "new-authority", next)
	s.step(hosts, meanwhile, "trust", next)
	s.step(hosts, meanwhile, "sign-with", next)
	s.step(hosts, meanwhile, "retire")
}

func TestTheAuthorityIsReplacedUnderLoadAndKills(t *testing.T) {
	t.Parallel()
	for _, victims := range [][]string{{}, {"c0", "c1", "c2"}, {"h0", "h1"}} {
		t.Run(fmt.Sprint(victims), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, 2)
			s.start("c0", "c1", "c2", "h0", "h1")
			s.awaitHealth(3)
			s.awaitReady("h0", "h1")
			stop := s.traffic()
			var kills int
			for range 2 {
				s.rotate([]string{"h0", "h1"}, func() {
					if len(victims) > 0 {
						victim := victims[mathrand.N(len(victims))]
						s.kill(victim)
						s.start(victim)
						s.awaitReady(victim)
						kills++
					}
				})
			}
			done, longest, failures := stop()
			t.Logf("%d kills, %d shuffles, the longest %v, %d failed: %.1500s", kills, done, longest, len(failures), fmt.Sprint(failures))
			if len(victims) == 0 && len(failures) > 0 {
				t.Fail()
			}
		})
	}
}

// h2 is drained and off, as for a repair, so the doctor lets each step of a rotation pass.
func TestAHostWithUselessCredentialsCanJoinAgain(t *testing.T) {
	for _, cause := range []string{"lost-disk", "missed-rotation", "expired", "torn"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, 3)
			s.start("c0", "c1", "c2", "h0", "h1", "h2")
			s.awaitHealth(3)
			s.awaitReady("h0", "h1", "h2")
			s.run("host", "drain", "h2")
			s.stop("h2")
			switch cause {
			case "lost-disk":
				s.must(os.RemoveAll(s.home("h2")))
			case "missed-rotation":
				time.Sleep(1500 * time.Millisecond)
				s.rotate([]string{"h0", "h1"}, func() {})
			case "expired":
				s.age("h2", 400*24*time.Hour)
			case "torn":
				s.must(os.Truncate(filepath.Join(s.home("h2"), "node.pem"), 0))
			}
			token := filepath.Join(s.dir, "join.token")
			s.must(os.WriteFile(token, []byte(field(s, s.run("token", "invite", "--host", "h2", "--json"), "token")), 0o600))
			said := s.run("join", "--coordinators", s.address("c0", apiPort), "--ca", s.path("ca.pem"), "--token-file", token,
				"--dir", s.home("h2"), "--name", "h2", "--address", s.address("h2", peersPort), "--capacity", "1Gbps")
			t.Logf("join exits 0: %s", said)
			s.start("h2")
			s.awaitReady("h2")
		})
	}
}

// No leader hears of the delivery before both agents stop in good order. Their keys are renewed before they start again.
func TestSavedAcknowledgementsOutliveARenewal(t *testing.T) {
	for _, renew := range []bool{false, true} {
		t.Run(fmt.Sprint("renew=", renew), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 2)
			s.start("c0", "h0", "h1")
			s.awaitReady("c0", "h0", "h1")
			c := s.connect("ads")
			cf, err := c.Register(s.within(5*time.Second), client.Registration{IdleTimeout: 8 * time.Second})
			s.must(err)
			_, err = c.Seal(s.within(5*time.Second), cf.ID, client.FirstFlows(1))
			s.must(err)
			s.stop("c0")
			s.must(s.transfer(s.within(5*time.Second), c, cf, "text"))
			s.stop("h0", "h1")
			s.start("c0")
			s.awaitReady("c0")
			if renew {
				s.certs("h0", "renew")
				s.certs("h1", "renew")
			}
			s.start("h0", "h1")
			if _, err := c.Wait(s.within(30*time.Second), cf.ID); err != nil {
				t.Errorf("%v\n%s", err, s.tail("h1"))
			}
		})
	}
}

// age signs a node's certificate again, as if it had been issued so long ago.
func (s *site) age(name string, by time.Duration) {
	path := filepath.Join(s.home(name), "node.pem")
	secret := s.read(filepath.Join(s.home("c0"), "authority.pem"))
	authority, err := tls.X509KeyPair(secret, secret)
	s.must(err)
	node, err := tls.X509KeyPair(s.read(path), s.read(path))
	s.must(err)
	old := *node.Leaf
	old.NotBefore, old.NotAfter = old.NotBefore.Add(-by), old.NotAfter.Add(-by)
	der, err := x509.CreateCertificate(rand.Reader, &old, authority.Leaf, &node.PrivateKey.(*ecdsa.PrivateKey).PublicKey, authority.PrivateKey)
	s.must(err)
	_, key := pem.Decode(s.read(path))
	s.must(os.WriteFile(path, slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), key), 0o600))
}

// docs/operations.md has the operator put one coordinator's directory in a safe on the first day, for a restore.
func TestTheDirectoryInTheSafeRestoresABackup(t *testing.T) {
	for _, days := range []time.Duration{300, 400} {
		t.Run(fmt.Sprint(int(days), "-days-old"), func(t *testing.T) {
			s := newSite(t, 1, 2)
			s.start("c0")
			s.awaitHealth(1)
			backup := filepath.Join(s.dir, "backup")
			s.register(s.connect("ads"), "job")
			s.run("backup", backup)
			s.kill("c0")
			s.must(os.RemoveAll(s.disk("c0")))
			s.age("c0", days*24*time.Hour)
			for _, command := range [][]string{{"certs", "renew"}, {"certs", "issue", "c0", filepath.Join(s.dir, "fresh")}, {"restore", backup, "--yes"}} {
				if days == 300 && command[0] == "certs" {
					continue
				}
				if out, err := s.try(append(command, "--config", s.config("c0"))...); err != nil {
					t.Errorf("%s: %s", command[:2], out)
				}
			}
			s.start("c0")
			s.awaitReady("c0")
		})
	}
}

// The command begins before the rotation, and its ca.pem is replaced as the documents say. Then the members restart, one at a time.
func TestARunningCommandOutlivesSignWith(t *testing.T) {
	for _, rotate := range []bool{false, true} {
		t.Run(fmt.Sprint("rotate=", rotate), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, 2)
			s.start("c0", "c1", "c2", "h0", "h1")
			s.awaitHealth(3)
			s.awaitReady("h0", "h1")
			c := s.follower()
			cf := s.register(c, "job")
			waited := make(chan error, 1)
			go func() {
				out, err := s.try("wait", "job", "--tenant", "search", "--timeout", "30s")
				if err != nil {
					err = fmt.Errorf("%w: %s", err, out)
				}
				waited <- err
			}()
			time.Sleep(time.Second)
			if next := filepath.Join(s.dir, "next"); rotate {
				s.certs("c0", "new-authority", next)
				s.step([]string{"h0", "h1"}, func() {}, "trust", next)
				s.step([]string{"h0", "h1"}, func() {}, "sign-with", next)
			}
			for _, name := range s.members {
				s.stop(name)
				s.start(name)
				s.awaitHealth(3)
			}
			s.must(s.transfer(s.within(5*time.Second), c, cf, "text"))
			_, err := c.SealAndWait(s.within(5*time.Second), cf.ID, client.FirstFlows(1))
			s.must(err)
			s.must(<-waited)
		})
	}
}

// It takes up to ten minutes, which is how long a node may go without asking.
func TestCertificatesRenewByThemselves(t *testing.T) {
	if os.Getenv("LONG") == "" {
		t.Skip("set LONG=1")
	}
	s := newSite(t, 3, 2)
	nodes, was := []string{"c0", "c1", "c2", "h0", "h1"}, map[string]string{}
	pair := func(name string) string { return string(s.read(filepath.Join(s.home(name), "node.pem"))) }
	for _, name := range nodes {
		s.age(name, 200*24*time.Hour)
		was[name] = pair(name)
	}
	s.start(nodes...)
	s.awaitReady(nodes...)
	var shuffles int
	for end := time.Now().Add(11 * time.Minute); slices.ContainsFunc(nodes, func(n string) bool { return pair(n) == was[n] }); {
		stop := s.traffic()
		time.Sleep(20 * time.Second)
		done, _, failures := stop()
		shuffles += done
		if len(failures) > 0 || time.Now().After(end) {
			t.Fatal("failed, or not renewed in time: ", failures)
		}
	}
	passed, findings := s.doctor("--strict")
	t.Log(shuffles, " shuffles")
	if !passed {
		t.Error(findings)
	}
}

func TestAMemberThatHasMovedCertifiesItsNewAddress(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	address := s.address("c0", apiPort)
	own, err := trust.LoadNode(s.home("c0"))
	s.must(err)
	authority, err := own.Authority()
	s.must(err)
	old, err := authority.Issue(trust.Coordinator, "c0", 0, "192.0.2.1")
	s.must(err)
	s.must(old.Write(s.home("c0")))
	s.start("c0")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(old.Roots)
	if !eventually(20*time.Second, func() bool {
		var conn *tls.Conn
		if conn, err = tls.Dial("tcp", address, &tls.Config{RootCAs: roots}); err == nil {
			conn.Close()
		}
		return err == nil
	}) {
		t.Error(err)
	}
}

// OB4
func TestAFullDiskLeavesNoAdminToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 0)
	d := s.onDrive("safe", 16<<20)
	s.start("c0")
	before := s.run("token", "list")
	s.fill(d.home)
	if out, err := s.try("certs", "admin-token", filepath.Join(d.home, "token"), "--config", s.config("c0")); err == nil {
		t.Fatal("the disk has room:", out)
	}
	if after := s.run("token", "list"); after != before {
		t.Errorf("a token is left that nobody holds:\n%s", after)
	}
}
