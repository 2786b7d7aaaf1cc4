package metrics_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/sample"
	"github.com/shufflefair/shufflefair/internal/ops/metrics"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const monitoring = "../../../deploy/monitoring/"

var eventually = coordinatortest.Eventually

func TestMain(m *testing.M) {
	cluster.RunChild()
	os.Exit(m.Run())
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

func get(t *testing.T, address, path string) (status int, body string) {
	t.Helper()
	response, err := http.Get("http://" + address + path)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	return response.StatusCode, string(text)
}

// value is that of one series, written without the prefix, or -1 if there is none.
func value(t *testing.T, address, series string) float64 {
	_, page := get(t, address, "/metrics")
	if _, rest, found := strings.Cut(page, "\nshufflefair_"+series+" "); found {
		n, err := strconv.ParseFloat(rest[:strings.IndexByte(rest, '\n')], 64)
		check(t, err)
		return n
	}
	return -1
}

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	testenv.Need(t, "promtool")
	cmd := exec.Command("promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, output)
	}
}

func TestTheMetricsOfARunningCluster(t *testing.T) {
	capacity := 10 * coflow.Mbps
	c := cluster.ForTest(t, cluster.Options{Hosts: 2, Capacity: capacity, Settings: sample.Settings(capacity), Tenants: sample.Tenants(), Metrics: true})
	ctx, stop := context.WithCancel(t.Context())
	var playing sync.WaitGroup
	defer playing.Wait()
	defer stop()
	playing.Go(func() { sample.Play(ctx, c) })
	_, err := c.Admin.Admin().PutRack(ctx, &apiv1.PutRackRequest{Name: "r0", UplinkMbps: 1})
	check(t, err)
	agent := c.Config.Hosts[0].Metrics
	leader := func() string {
		m, err := c.Leader(ctx)
		check(t, err)
		return c.Config.Coordinators[m].Metrics
	}

	for _, series := range []string{
		`slowdown_count{size="small"}`, `operation_seconds_count{operation="register"}`, `registrations_total{answer="admitted"}`,
		`tenant_guaranteed_bytes_total{tenant="adhoc"}`, `tenant_received_bytes_total{tenant="etl"}`, `hosts{state="leased"}`,
		`cluster_granted_bytes_per_second{side="egress"}`, `cluster_moved_bytes_per_second{side="ingress"}`, `planner_busy_seconds_total`,
	} {
		eventually(t, series+" to rise", func() bool { return value(t, leader(), series) > 0 })
	}
	for _, side := range []string{`{side="egress"}`, `{side="ingress"}`} {
		eventually(t, "a busy port", func() bool { return value(t, agent, "port_peak_grant_ratio"+side) > 0.1 })
		moved := value(t, agent, "port_moved_bytes_total"+side)
		if granted, peak := value(t, agent, "port_granted_bytes_total"+side), value(t, agent, "port_peak_grant_ratio"+side); moved <= 0 || granted < moved || peak > 1.05 {
			t.Errorf("%s: %g moved of %g granted, with a peak of %g", side, moved, granted, peak)
		}
	}

	var pages []string
	eventually(t, "a scrape of the leader", func() bool {
		_, ofLeader := get(t, leader(), "/metrics")
		_, ofAgent := get(t, agent, "/metrics")
		pages = []string{ofLeader, ofAgent}
		return strings.Contains(ofLeader, "shufflefair_hosts{")
	})
	t.Run("every one that we name exists", func(t *testing.T) {
		names := regexp.MustCompile(`shufflefair_[a-z_]+(\{[a-z]+="[a-z]+")?`)
		for _, file := range []string{monitoring + "alerts.yml", monitoring + "grafana.json", "../../../docs/reference/monitoring.md"} {
			found := names.FindAllString(strings.ReplaceAll(read(t, file), `\"`, `"`), -1)
			for _, series := range found {
				name, label, _ := strings.Cut(series, "{")
				if !regexp.MustCompile(`(?m)^` + name + `[{ ].*` + label).MatchString(strings.Join(pages, "")) {
					t.Errorf("%s names %s, which no node has", file, series)
				}
			}
			if len(found) == 0 {
				t.Errorf("%s names none", file)
			}
		}
	})
	t.Run("an agent's labels are bounded", func(t *testing.T) {
		for _, label := range regexp.MustCompile(`[{,](\w+)="`).FindAllStringSubmatch(pages[1], -1) {
			if !strings.Contains(" side outcome end version role quantile ", " "+label[1]+" ") {
				t.Errorf("an agent has the label %s", label[1])
			}
		}
	})
	t.Run("promtool finds no fault", func(t *testing.T) {
		for _, page := range pages {
			promtool(t, page, "check", "metrics")
		}
	})
}

func TestReadinessFollowsTheLease(t *testing.T) {
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Hosts: 1, Metrics: true})
	agent := c.Config.Hosts[0].Metrics
	member := c.Config.Coordinators[0].Metrics
	await := func(address string, want int) {
		t.Helper()
		eventually(t, fmt.Sprint(address, " to answer ", want), func() bool {
			status, _ := get(t, address, "/readyz")
			return status == want
		})
		if status, _ := get(t, address, "/healthz"); status != http.StatusOK {
			t.Errorf("/healthz answered %d", status)
		}
		if status, _ := get(t, address, "/debug/pprof/heap"); status != http.StatusNotFound {
			t.Errorf("a stranger asked for a profile, and got %d", status)
		}
	}
	await(agent, http.StatusOK)
	await(member, http.StatusOK)
	undo, err := c.Inject(t.Context(), fault.KillCoordinators, 0)
	check(t, err)
	await(agent, http.StatusServiceUnavailable)
	if value(t, agent, "agent_at_floor") != 1 || value(t, agent, "agent_leases_expired_total") < 1 {
		t.Error("the metrics do not show the floor")
	}
	check(t, undo())
	await(agent, http.StatusOK)
	await(member, http.StatusOK)
}

func TestTheAlerts(t *testing.T) {
	guide := read(t, "../../../docs/reference/monitoring.md")
	cases := read(t, monitoring+"alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: Shufflefair(\w+)`).FindAllStringSubmatch(read(t, monitoring+"alerts.yml"), -1) {
		if !strings.Contains(guide, "| `"+alert[1]+"` |") || !strings.Contains(cases, "Shufflefair"+alert[1]) {
			t.Errorf("%s lacks advice in the guide, or a test", alert[1])
		}
	}
	promtool(t, "", "check", "rules", monitoring+"alerts.yml")
	promtool(t, "", "test", "rules", monitoring+"alerts_test.yml")
}

func TestGrafanasQueriesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal([]byte(read(t, monitoring+"grafana.json")), &dashboard))
	rules := "groups:\n- name: panels\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	file := filepath.Join(t.TempDir(), "rules.yml")
	check(t, os.WriteFile(file, []byte(rules), 0o644))
	promtool(t, "", "check", "rules", file)
}

func TestOnlyItsOwnUserCanProfileAnAgent(t *testing.T) {
	dir, err := os.MkdirTemp("", "sf") // short, for the socket's sake
	check(t, err)
	defer os.RemoveAll(dir)
	server, err := metrics.ServeProfiles(dir)
	check(t, err)
	defer server.Close()
	socket := filepath.Join(dir, metrics.ProfileSocket)
	if info, err := os.Stat(filepath.Dir(socket)); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the socket's directory: %v, %v", info, err)
	}
	local := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }}}
	response, err := local.Get("http://agent/debug/pprof/heap")
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Error(response.Status)
	}
}
