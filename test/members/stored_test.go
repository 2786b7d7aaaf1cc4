//go:build linux

package members

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The binaries of these commits wrote the files in testdata/stored, by write.sh. Never write them again with a later build.
const release020, protocol12 = "e726fda", "70aa5d5f"

var storingReleases = []string{"8d5730e", "089a240", release020, protocol12}

func stored(release, file string) string { return filepath.Join("testdata", "stored", release, file) }

func TestAReleasesBackupRestoresWhole(t *testing.T) {
	t.Parallel()
	for _, release := range storingReleases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			s := newSuccessorOf(t, release)
			s.restoreOnItsDay(s.read(stored(release, "backup")))
			s.start("c0")
			s.expectAllThatWasShownBy(release)
			s.start("h0", "h1", "h2")
			s.finishStoredCoflows("unverified", "restored") // Their agents have restarted since (D121).
			s.expectLaterBytesInUsage(release)
		})
	}
}

func TestARestoredCoflowOfStreamsCompletesUnderNewAgents(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "D230", Symptom: "stream-open is .State:unverified", Parallel: true}) {
		return
	}
	s := newSuccessorOf(t, protocol12)
	s.restoreOnItsDay(s.read(stored(protocol12, "backup")))
	s.start("c0", "h0", "h1", "h2")
	s.finishStoredCoflows("complete", "")
}

// restoreOnItsDay restores by a clock that shows when the backups were written, since a restore forgets the coflows that
// ended longer ago than they are kept.
func (s *site) restoreOnItsDay(backup []byte) {
	node, err := config.LoadCoordinator(config.Overrides{File: s.config("c0")})
	s.must(err)
	synctest.Test(s.T, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, time.January, 8, 9, 15, 0, 0, time.UTC)))
		_, err = coordinator.Refound(t.Context(), node, backup)
	})
	s.must(err)
}

func TestAReleasesDisksOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{release020, protocol12} {
		t.Run(release, func(t *testing.T) { openDisksOf(t, release) })
	}
}

func openDisksOf(t *testing.T, release string) {
	t.Parallel()
	s := newSuccessorOf(t, release)
	s.must(exec.Command("tar", "-xzf", stored(release, "disks.tar.gz"), "--no-same-owner", "-C", s.Path()).Run())
	s.start("c0")
	s.expectAllThatWasShownBy(release)
	s.kill("c0")
	s.start("c0") // Its log now has entries of both releases.
	s.expectAllThatWasShownBy(release)

	s.start("h0", "h1", "h2")
	if end := s.awaitEnd("stream-unreported"); end.State != "complete" {
		t.Errorf("the coflow whose acknowledgement only the agents had saved is %+v", end)
	}
	if !eventually(30*time.Second, func() bool { return s.awaitEnd("stream-unreported").ServiceBytes == 100_000 }) {
		t.Errorf("the count that only the agents had saved is lost: %+v", s.awaitEnd("stream-unreported"))
	}
	s.finishStoredCoflows("complete", "")
	s.expectLaterBytesInUsage(release)
	for _, host := range []string{"h0", "h1"} {
		if log := s.log(host); strings.Contains(log, "ignoring") {
			t.Errorf("%s has not read all of its files:\n%s", host, log)
		}
	}
}

// The certificates expire, so they are read by a clock that shows when they were written.
func TestAReleasesConfigurationAndCredentialsOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{release020, protocol12} {
		t.Run(release, func(t *testing.T) { openLayoutOf(t, release) })
	}
}

func openLayoutOf(t *testing.T, release string) {
	layout := config.Layout(t.TempDir())
	if err := exec.Command("tar", "-xzf", stored(release, "init.tar.gz"), "--no-same-owner", "-C", string(layout)).Run(); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		s := &site{T: t}
		time.Sleep(time.Until(time.Date(2027, time.January, 10, 0, 0, 0, 0, time.UTC)))
		member, err := config.LoadCoordinator(config.Overrides{File: filepath.Join(layout.Coordinator("c0"), config.FileName)})
		s.must(err)
		host, err := config.LoadAgent(config.Overrides{File: filepath.Join(layout.Host("h2"), config.FileName)})
		s.must(err)
		ticket, err := member.Trust.SignTicket(coflow.Ticket{Coflow: 1, Weight: 1}, time.Now())
		s.must(err)
		_, err = host.Trust.CheckTicket(ticket, time.Now())
		s.must(err)

		original, rewritten := filepath.Join(string(layout), config.FileName), filepath.Join(string(layout), "rewritten")
		cluster, err := config.Read(original)
		s.must(err)
		s.must(cluster.Write(rewritten))
		values := func(path string) (all map[string]any) {
			text, err := os.ReadFile(path)
			s.must(err)
			s.must(toml.Unmarshal(text, &all))
			return all
		}
		s.expectToInclude(config.FileName, values(rewritten), values(original))
	})
}

// newSuccessorOf returns a site with fresh certificates, whose callers have the tokens that the release gave out.
func newSuccessorOf(t *testing.T, release string) *site {
	s := newSite(t, 1, 3)
	s.must(os.WriteFile(s.Path("admin.token"), s.read(stored(release, "admin.token")), 0o600))
	s.must(os.WriteFile(s.Path("tenants", "ads.token"), s.read(stored(release, "ads.token")), 0o600))
	return s
}

func (s *site) expectAllThatWasShownBy(release string) {
	s.Helper()
	var shown map[string]any
	s.must(json.Unmarshal(s.read(stored(release, "shown.json")), &shown))
	s.awaitHealth(1)
	wanted := compat.Newest // No node can roll back to the older releases.
	if release == protocol12 {
		if now, then := s.run("usage", "--from", "2027-01-01", "--csv"), string(s.read(stored(release, "usage.csv"))); strings.TrimSpace(now) != strings.TrimSpace(then) {
			s.Errorf("the usage is\n%s\nand was\n%s", now, then)
		}
	}
	shown["status"] = map[string]any{"protocol": float64(wanted)}
	for command, then := range shown {
		var now any
		s.must(json.Unmarshal([]byte(s.run(strings.Fields(command+" --json")...)), &now))
		s.expectToInclude(command, now, then)
	}
}

// expectToInclude compares JSON values. Objects may have gained fields.
func (s *site) expectToInclude(path string, now, then any) {
	s.Helper()
	switch then := then.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for key, value := range then {
			s.expectToInclude(path+"."+key, fields[key], value)
		}
	case []any:
		items, _ := now.([]any)
		if len(items) != len(then) {
			s.Fatalf("%s has %d items, and had %d", path, len(items), len(then))
		}
		for i, item := range then {
			s.expectToInclude(fmt.Sprintf("%s[%d]", path, i), items[i], item)
		}
	default:
		if now != then {
			s.Errorf("%s is %v, and was %v", path, now, then)
		}
	}
}

// finishStoredCoflows shows that seals and acknowledgements have come over, and that connections which died with the old
// agents do not count as delivered.
func (s *site) finishStoredCoflows(streamsEnd, reason string) {
	s.run("seal", "stream-open", "--tenant", "ads", "--flows", "1")
	s.sendAsAds("stream-half", "1")
	s.sendAsAds("stream-sealed", "0")
	for _, name := range []string{"stream-open", "stream-half", "stream-sealed"} {
		if end := s.awaitEnd(name); end.State != streamsEnd || !strings.Contains(end.Reason, reason) {
			s.Errorf("%s is %+v", name, end)
		}
	}
	s.run("seal", "tunnel-open", "--tenant", "ads", "--tunnels", "--hosts", "h0")
	for _, name := range []string{"tunnel-open", "tunnel-sealed"} {
		if end := s.awaitEnd(name); end.State != "failed" && end.State != "unverified" {
			s.Errorf("%s lost its connection, and is %+v", name, end)
		}
	}
	s.awaitEnd("tunnel-unanswered")
}

// expectLaterBytesInUsage demands the file that finishStoredCoflows has sent in stream-sealed (O4).
func (s *site) expectLaterBytesInUsage(release string) {
	total := func(table string) (sum int) {
		for line := range strings.Lines(table) {
			bytes, _ := strconv.Atoi(strings.TrimSpace(line[strings.LastIndexByte(line, ',')+1:]))
			sum += bytes
		}
		return sum
	}
	want := len(s.read(s.config("h0")))
	if release == protocol12 {
		want += total(string(s.read(stored(release, "usage.csv"))))
	}
	var table string
	if !eventually(30*time.Second, func() bool {
		table = s.run("usage", "--from", "2027-01-01", "--csv")
		return total(table) >= want
	}) {
		s.Errorf("the usage has less than %d bytes:\n%s", want, table)
	}
}

func (s *site) sendAsAds(coflow, flow string) {
	s.Helper()
	on := func(host string, command ...string) []string {
		eventually(30*time.Second, func() bool { _, err := os.Stat(s.Socket(host)); return err == nil })
		return append(command, "--coflow", coflow, "--flow", flow, "--timeout", "30s", "--agent", s.Socket(host), "--token-file", s.Path("tenants", "ads.token"))
	}
	receiver := s.Command(on("h1", "recv")...)
	s.must(receiver.Start())
	s.run(on("h0", "send", s.config("h0"), "--to", "h1")...)
	s.must(receiver.Wait())
}

type ending struct {
	State, Reason string
	ServiceBytes  int `json:"service_bytes"`
}

func (s *site) awaitEnd(coflow string) (end ending) {
	s.Helper()
	if !eventually(30*time.Second, func() bool {
		s.must(json.Unmarshal([]byte(s.run("show", coflow, "--tenant", "ads", "--json")), &end))
		return end.State != "active"
	}) {
		s.Fatalf("%s has not ended", coflow)
	}
	return end
}
