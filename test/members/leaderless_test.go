//go:build linux

package members

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
)

// restartWithoutTheOthers leaves c0 waiting in its guard, with only its snapshot applied.
func (s *site) restartWithoutTheOthers() {
	s.kill("c0", "c1", "c2")
	s.start("c0")
	if !eventually(30*time.Second, func() bool { return strings.Count(s.log("c0"), "coordinator started") == 2 }) {
		s.Fatal(s.log("c0"))
	}
}

// RA1
func TestNoCommandGoesByTheStateOfAMemberWithNoLeader(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 1)
	s.start("c0", "c1", "c2")
	s.awaitHealth(3)
	s.restartWithoutTheOthers()
	for _, command := range []string{"host list", "tenant list", "rack list", "settings", "host drain h*"} {
		if out, err := s.try(strings.Fields(command + " --timeout 3s")...); err == nil || strings.Contains(out, "no host matches") {
			t.Errorf("%q answered with no leader:\n%s", command, out)
		}
	}
}

// RA2
func TestARevokedTokenStaysRevokedAtAMemberThatWaits(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 0)
	s.start("c0", "c1", "c2")
	s.awaitHealth(3)
	valid := filepath.Join(t.TempDir(), "token")
	s.run("member", "lead", "c0") // A follower's log might lack the changes.
	token, err := s.Command("token", "create", "--admin").Output()
	s.must(err)
	s.must(os.WriteFile(valid, token, 0o600))
	s.run("token", "revoke", trust.HashToken(s.clientConfig("admin").Token).ID())
	s.register(s.connect("ads"), "later")
	s.restartWithoutTheOthers()
	if _, err := s.try("member", "list", "--timeout", "15s"); err == nil {
		t.Error("a revoked token has listed the members")
	}
	s.run("member", "list", "--timeout", "15s", "--token-file", valid)
}

// RA6
func TestALoneMemberThatHasMovedIsFoundOnceTheClusterHasGrown(t *testing.T) {
	t.Parallel()
	for name, told := range map[string]bool{"with member add": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 0)
			s.start("c0")
			s.awaitHealth(1)
			s.stop("c0")
			moved := s.Address("c0", raftPort+50)
			s.must(os.WriteFile(s.config("c0"), bytes.ReplaceAll(s.read(s.config("c0")), []byte(s.address("c0", raftPort)), []byte(moved)), 0o600))
			s.start("c0")
			s.awaitHealth(1)
			if told {
				s.run("member", "add", "c0", moved)
			}
			s.prepareToGrow("c1", "c2")
			s.start("c1", "c2")
			s.add("c1")
			s.add("c2")
			s.run("member", "lead", "c1")
			s.awaitHealth(3)
			s.stop("c2")
			s.register(s.connect("ads"), "with two of three")
		})
	}
}
