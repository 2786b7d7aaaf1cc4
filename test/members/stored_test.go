//go:build linux

package members

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
)

// The binaries of these commits wrote the files in testdata/stored, by write.sh. Never write them again with a later build.
const release020, protocol12, protocol13, protocol14 = "e726fda", "70aa5d5f", "9e688bcb", "1f5a84ec"

const release040 = "4a697af4"

var (
	releasesWithDisks = []string{release020, protocol12, protocol13, protocol14, release040}
	storingReleases   = append([]string{"8d5730e", "089a240"}, releasesWithDisks...)
)

// isTwofold reports whether a release has left usage, more kinds of coflows, and each kind in its snapshot and in its log.
func isTwofold(release string) bool {
	return release != release020 && slices.Contains(releasesWithDisks, release)
}

func speaks14(release string) bool { return release == protocol14 || release == release040 }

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
			s.expectStoredCounts(release, 0)
			s.finishStoredCoflows(release)
			s.expectLaterBytesInUsage(release)
		})
	}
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
	for _, release := range releasesWithDisks {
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
	s.expectStoredCounts(release, 100_000)
	s.finishStoredCoflows(release)
	s.expectLaterBytesInUsage(release)
	for _, host := range []string{"h0", "h1"} {
		if log := s.log(host); strings.Contains(log, "ignoring") {
			t.Errorf("%s has not read all of its files:\n%s", host, log)
		}
	}
}

func TestAReleasesRecordsOpenWhole(t *testing.T) {
	t.Parallel()
	s := newSuccessorOf(t, release040)
	s.must(exec.Command("tar", "-xzf", stored(release040, "disks.tar.gz"), "--no-same-owner", "-C", s.Path()).Run())
	s.must(os.WriteFile(s.config("c0"), append(s.read(s.config("c0")), "\n[history]\nkeep_for = \"87000h\"\n"...), 0o600))
	s.start("c0")
	s.awaitHealth(1)
	parse := func(lines string) (byKey map[string]any) {
		byKey = map[string]any{}
		for line := range strings.Lines(lines) {
			var record map[string]any
			if json.Unmarshal([]byte(line), &record) == nil { // Other lines name gaps.
				byKey[fmt.Sprint(record["tenant"], " ", record["name"], " ", record["application"], " ", record["began_at"])] = record
			}
		}
		return byKey
	}
	then := parse(string(s.read(stored(release040, "records.jsonl"))))
	if len(then) == 0 {
		t.Fatal("the release has shown no record")
	}
	s.expectToInclude("records", parse(s.run("list", "--since", "2027-01-01", "--jsonl")), then)
}

// The certificates expire, so they are read by a clock that shows when they were written.
func TestAReleasesConfigurationAndCredentialsOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range releasesWithDisks {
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
		time.Sleep(time.Until(time.Date(2027, time.January, 11, 0, 0, 0, 0, time.UTC)))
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
		values := func(path string) map[string]any {
			text, err := os.ReadFile(path)
			s.must(err)
			return s.parseTOML(text)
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

// expectAllThatWasShownBy needs no host. Counts may then be withheld, so expectStoredCounts follows.
func (s *site) expectAllThatWasShownBy(release string) {
	s.Helper()
	var shown map[string]any
	s.must(json.Unmarshal(s.read(stored(release, "shown.json")), &shown))
	s.awaitHealth(1)
	shown["status"] = map[string]any{"protocol": float64(compat.Newest)}
	for command, then := range shown {
		var now any
		s.must(json.Unmarshal([]byte(s.run(strings.Fields(command+" --json")...)), &now))
		switch command {
		case "list":
			allowEndingsBySeal(now, then)
		case "host list":
			allowMoreEnded(now, then, s.countEndingBySeal(release))
		}
		s.expectToInclude(command, now, then)
	}
	if speaks14(release) {
		s.expectToInclude("export", s.parseTOML([]byte(s.run("export"))), s.parseTOML(s.read(stored(release, "policy.toml"))))
	}
}

func (s *site) parseTOML(text []byte) (values map[string]any) {
	s.must(toml.Unmarshal(text, &values))
	return values
}

// A sealed coflow of connections waits for no host, so it ends about a second after the coordinator's start. Whether a command
// sees it before or after that depends on the machine's speed. endingsBySeal gives the endings that such a stored coflow may have.
func endingsBySeal(stored map[string]any) []any {
	name, _ := stored["name"].(string)
	switch {
	case stored["state"] != "active" || stored["sealed"] != true || !strings.Contains(name, "tunnel-"):
		return nil
	case name == "tunnel-held": // Only its seal has the word.
		return []any{"complete"}
	case name == "tunnel-sealed": // Its connection was lost.
		return []any{"unverified", "failed"}
	}
	return []any{"unverified"}
}

func objectsIn(answer any, key string) (objects []map[string]any) {
	items, _ := answer.(map[string]any)[key].([]any)
	for _, item := range items {
		objects = append(objects, item.(map[string]any))
	}
	return objects
}

func allowEndingsBySeal(now, then any) {
	listed := objectsIn(now, "coflows")
	for i, stored := range objectsIn(then, "coflows") {
		if i < len(listed) && slices.Contains(endingsBySeal(stored), listed[i]["state"]) {
			stored["state"] = listed[i]["state"]
		}
	}
}

func (s *site) countEndingBySeal(release string) (byTenant map[any]float64) {
	var shown map[string]any
	s.must(json.Unmarshal(s.read(stored(release, "shown.json")), &shown))
	byTenant = map[any]float64{}
	for _, c := range objectsIn(shown["list"], "coflows") {
		if endingsBySeal(c) != nil {
			byTenant[c["tenant"]]++
		}
	}
	return byTenant
}

// allowMoreEnded lets at most so many of each tenant's coflows have passed from the active ones to the ended ones.
func allowMoreEnded(now, then any, most map[any]float64) {
	listed := objectsIn(now, "tenants")
	for i, tenant := range objectsIn(then, "tenants")[:min(len(listed), len(objectsIn(then, "tenants")))] {
		was, is := tenant["coflows"].(map[string]any), listed[i]["coflows"].(map[string]any)
		moved := min(max(was["active"].(float64)-is["active"].(float64), 0), most[tenant["name"]])
		was["active"], was["ended"] = was["active"].(float64)-moved, was["ended"].(float64)+moved
	}
}

func (s *site) storedCoflows(release string) []ending {
	var shown struct{ List struct{ Coflows []ending } }
	s.must(json.Unmarshal(s.read(stored(release, "shown.json")), &shown))
	return shown.List.Coflows
}

// expectStoredCounts demands each count and the usage as they were, but for the bytes of stream-unreported, which only
// the agents' disks have.
func (s *site) expectStoredCounts(release string, unreported int) {
	for _, then := range s.storedCoflows(release) {
		if then.Name == "stream-unreported" {
			then.ServiceBytes = unreported
		}
		var now ending
		if !eventually(30*time.Second, func() bool { now = s.show(then.Tenant, then.Name); return now.ServiceBytes == then.ServiceBytes }) {
			s.Fatalf("%s has %d bytes, and had %d", then.Name, now.ServiceBytes, then.ServiceBytes)
		}
	}
	if !isTwofold(release) {
		return
	}
	then := string(s.read(stored(release, "usage.csv")))
	want := bytesByApplication(then)
	want["ads,"] += unreported
	var now string
	if !eventually(30*time.Second, func() bool {
		now = s.Usage("--from", "2027-01-01", "--csv")
		return !strings.Contains(now, "withheld") && maps.Equal(bytesByApplication(now), want) && (unreported > 0 || strings.TrimSpace(now) == strings.TrimSpace(then))
	}) {
		s.Errorf("the usage is\n%s\nand should be %d bytes more than\n%s", now, unreported, then)
	}
}

// bytesByApplication adds up the days of a table of usage. Its keys are a tenant, a comma and an application.
func bytesByApplication(table string) map[string]int {
	sums := map[string]int{}
	for line := range strings.Lines(table) {
		if cells := strings.Split(strings.TrimSpace(line), ","); len(cells) == 4 {
			if n, err := strconv.Atoi(cells[3]); err == nil {
				sums[cells[1]+","+cells[2]] += n
			}
		}
	}
	return sums
}

// expectToInclude compares JSON values. Objects may have gained fields.
func (s *site) expectToInclude(path string, now, then any) {
	s.Helper()
	switch then := then.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for key, value := range then {
			if key == "service_bytes" && fields[key] == float64(coflow.Withheld) && fields["service_in_doubt"] != nil {
				continue
			}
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

// finishStoredCoflows shows that seals and acknowledgements have come over, that no connection counts as delivered
// without its job's word, and that no ending has changed meanwhile.
func (s *site) finishStoredCoflows(release string) {
	s.finishStoredStreams("stream-")
	s.run("seal", "tunnel-open", "--tenant", "ads", "--tunnels")
	for _, name := range []string{"tunnel-open", "tunnel-sealed"} {
		if end := s.awaitEnd(name); end.State != "failed" && end.State != "unverified" {
			s.Errorf("%s lost its connection, and is %+v", name, end)
		}
	}
	s.expectEnd("unverified", "tunnel-unanswered")
	if isTwofold(release) {
		s.finishStoredStreams("early-stream-")
		for _, prefix := range []string{"", "early-"} {
			s.run("seal", prefix+"stream-retried", "--tenant", "ads", "--flows", "1")
			s.expectEnd("complete", prefix+"stream-retried")
			s.finishStoredConnections(prefix + "tunnel-")
			if !speaks14(release) {
				s.expectEnd("unverified", prefix+"tunnel-fenced")
			} else if now := s.show("ads", prefix+"stream-named"); now.State != "active" {
				s.Errorf("%+v should wait for the attempt that its seal names", now)
			}
		}
		s.expectEnd("complete", "tunnel-held")
	}
	for _, then := range s.storedCoflows(release) {
		if now := s.show(then.Tenant, then.Name); then.EndedAt != "" && now != then {
			s.Errorf("%+v has become %+v", then, now)
		}
	}
}

func (s *site) finishStoredStreams(prefix string) {
	s.run("seal", prefix+"open", "--tenant", "ads", "--flows", "1")
	s.sendAsAds(prefix+"half", "1")
	s.sendAsAds(prefix+"sealed", "0")
	s.expectEnd("complete", prefix+"open", prefix+"half", prefix+"sealed")
}

// finishStoredConnections ends the coflows whose connections were all read before the upgrade.
func (s *site) finishStoredConnections(prefix string) {
	s.run("seal", prefix+"listed", "--tenant", "ads", "--tunnels")
	s.expectEnd("unverified", prefix+"listed", prefix+"unanswered")
	for _, name := range []string{prefix + "added", prefix + "anywhere"} {
		s.run("seal", name, "--tenant", "ads", "--tunnels", "--received")
		s.expectEnd("complete", name)
	}
	if now := s.show("ads", prefix+"shared"); now.State == "complete" {
		s.Errorf("%s is complete, although one of its callers has not given its word", now.Name)
	}
}

func (s *site) expectEnd(state string, coflows ...string) {
	s.Helper()
	for _, name := range coflows {
		if end := s.awaitEnd(name); end.State != state {
			s.Errorf("%s should be %s, and is %+v", name, state, end)
		}
	}
}

// expectLaterBytesInUsage demands the file that finishStoredCoflows has sent in stream-sealed (O4).
func (s *site) expectLaterBytesInUsage(release string) {
	total := func(table string) (sum int) {
		for _, bytes := range bytesByApplication(table) {
			sum += bytes
		}
		return sum
	}
	want := len(s.read(s.config("h0")))
	if isTwofold(release) {
		want += total(string(s.read(stored(release, "usage.csv"))))
	}
	var table string
	if !eventually(30*time.Second, func() bool {
		table = s.Usage("--from", "2027-01-01", "--csv")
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
	Tenant, Name, State, Reason string
	ServiceBytes                int    `json:"service_bytes"`
	EndedAt                     string `json:"ended_at"`
}

func (s *site) show(tenant, coflow string) (now ending) {
	s.Helper()
	s.must(json.Unmarshal([]byte(s.run("show", coflow, "--tenant", tenant, "--json")), &now))
	return now
}

func (s *site) awaitEnd(coflow string) (end ending) {
	s.Helper()
	if !eventually(30*time.Second, func() bool {
		end = s.show("ads", coflow)
		return end.State != "active"
	}) {
		s.Fatalf("%s has not ended", coflow)
	}
	return end
}
