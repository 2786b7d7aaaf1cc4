package main

import (
	"maps"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/tools/internal/results"
)

// tables holds the function that fills each generated block, by the block's name.
var tables = map[string]func(*table){
	"summary":        summary,
	"policies":       policies,
	"peak-simulated": peakSimulated,
	"busy-simulated": busySimulated,
	"long-paths":     longPaths,
	"peers":          againstPeers,
	"giants":         giants,
	"attacks":        attacks,
	"link":           link,
	"programs":       programs,
	"control":        control,
	"spark":          spark,
	"real":           realMachines,
}

var (
	noTarget target
	policyOf = []struct{ variant, label string }{
		{"default", "shufflefair"}, {"aalo-strict", "Aalo, strict"}, {"aalo", "Aalo, weighted"}, {"ncdrf", "NC-DRF"}, {"fair", "fair sharing"},
	}
	busyKinds = []string{"crowded", "habits"}
)

func policies(t *table) {
	t.header("workload", "policy", "small p99 slowdown", "mean CCT, ms", "longest stall, s")
	for _, name := range append([]string{"peak-400"}, busyKinds...) {
		for _, p := range policyOf {
			rs := t.find(results.Simulated, name, p.variant).first()
			t.row("`"+strings.TrimSuffix(name, "-400")+"`", p.label, rs.figure("small_p99"), rs.figure("cct_ms"), rs.figure("stall_ms").times(1e-3))
		}
	}
}

func peakSimulated(t *table) {
	t.header("", "shufflefair", "target")
	peak := t.simulated("peak-400")
	t.claim("400 hosts: small p99 slowdown", peak.figure("small_p99"), atMost(2.5))
	t.claim("400 hosts: mean CCT, ms", peak.figure("cct_ms"), noTarget)
	t.claim("400 hosts: mean CCT over that of the ideal order", peak.over(t.find(results.Ideal, "peak-400", "order"), "cct_ms"), atMost(1.08))
	t.claim("A lone 10 MB, RTT 0.2 ms: slowdown", t.simulated("lone-200us").figure("slowdown"), atMost(1.9))
	t.claim("A lone 10 MB, RTT 2 ms: slowdown", t.simulated("lone-2ms").figure("slowdown"), atMost(3.5))
}

// rowsOf returns a function that adds a row with one figure, or a sum of figures, of the named emulated runs.
func rowsOf(t *table, name string) func(label string, goal target, figures ...string) {
	ours := t.emulated(name)
	return func(label string, goal target, figures ...string) { t.claim(label, ours.figure(figures...), goal) }
}

func busySimulated(t *table) {
	t.header("", "ideal fair sharing", "shufflefair", "target")
	for _, name := range busyKinds {
		ours, far := t.simulated(name), t.simulated(name+"-2ms")
		order, fair := t.find(results.Ideal, name, "order"), t.find(results.Ideal, name, "fair")
		label := "`" + name + "`: "
		t.claim(label+"small p99 slowdown", ours.figure("small_p99"), noTarget, fair.figure("small_p99"))
		t.claim(label+"the same over that of the ideal order", ours.over(order, "small_p99"), atMost(2), fair.over(order, "small_p99"))
		t.claim(label+"mean CCT, ms", ours.figure("cct_ms"), noTarget, fair.figure("cct_ms"))
		t.claim(label+"the same over that of the ideal order", ours.over(order, "cct_ms"), atMost(1.3), fair.over(order, "cct_ms"))
		t.claim(label+"that ratio with an RTT of 2 ms", far.over(order, "cct_ms"), atMost(1.8), fair.over(order, "cct_ms"))
	}
	ours, fair := t.simulated("habits"), t.find(results.Ideal, "habits", "fair")
	t.claim("`habits`: mean CCT over ideal fair sharing's", ours.over(fair, "cct_ms"), atMost(0.8), "")
	t.claim("`habits`: small p99 over ideal fair sharing's", ours.over(fair, "small_p99"), atMost(1), "")
}

func longPaths(t *table) {
	t.header("RTT", "slowdown", "target")
	t.claim("0.2 ms", t.simulated("alltoall-200us").figure("slowdown"), atMost(1.02))
	t.claim("2 ms", t.simulated("alltoall-2ms").figure("slowdown"), atMost(1.05))
	t.claim("5 ms", t.simulated("alltoall-5ms").figure("slowdown"), atMost(1.1))
}

func giants(t *table) {
	t.header("", "shufflefair", "target")
	for _, name := range []string{"hol", "mesh"} {
		t.claim("`"+name+"`: small p99 slowdown", t.simulated(name).figure("small.p99"), atMost(4))
		t.claim("`"+name+"`: the giant's slowdown", t.simulated(name).figure("giant.mean"), atMost(1.05))
	}
	t.claim("`greedy`: p99 slowdown of other tenants' small shuffles", t.simulated("greedy").figure("small.p99"), atMost(6))
	t.claim("`greedy`: mean slowdown of their mid-sized shuffles", t.simulated("greedy").figure("mid.mean"), atMost(3))
}

func attacks(t *table) {
	t.header("workload", "worst class, over fair sharing", "target", "worst neighbour, over `honest`", "target")
	tricks := []string{"chopped", "sliced", "padded", "understated"}
	for _, kind := range slices.Concat([]string{"honest"}, tricks, []string{"busy", "heavy-flood", "light-flood", "twins", "incast"}) {
		ours := t.simulated("attack-" + kind)
		overFair := worstClass(ours, t.find(results.Simulated, "attack-"+kind, "fair"))
		cells := []any{"`" + kind + "`", overFair, atMost(1.5).judge(overFair), "", ""}
		if slices.Contains(tricks, kind) {
			overHonest := worstClass(ours, t.simulated("attack-honest"))
			cells[3] = overHonest
			cells[4] = atMost(2).judge(overHonest)
		}
		t.row(cells...)
	}
}

// worstClass gives, for each seed, the largest ratio of a class's mean slowdown to that in another run. It leaves out
// the class "actor", which is the tenant that plays the trick or floods.
func worstClass(ours, others runs) series {
	worst := make(series, min(len(ours), len(others)))
	for i := range worst {
		for name, x := range ours[i].Figures {
			if strings.HasSuffix(name, ".mean") && name != "actor.mean" {
				worst[i] = max(worst[i], x/others[i].Figures[name])
			}
		}
	}
	return worst
}

func link(t *table) {
	t.header("", "shufflefair", "target")
	row := rowsOf(t, "link")
	row("Direct TCP with the same cap: Gbps", noTarget, "direct_gbps")
	row("8 streams: Gbps", atLeast(22.5), "gbps")
	row("8 streams: cores of both agents", atMost(5), "sender", "receiver")
	row("8 encrypted streams: Gbps", noTarget, "encrypted_gbps")
	row("1,000 streams: Gbps", atLeast(22.5), "busy_gbps")
	row("1,000 streams: cores of both agents", noTarget, "busy_sender", "busy_receiver")
	row("10 MB over direct TCP with no cap: median ms", noTarget, "direct_small_ms")
	row("A lone shuffle of 10 MB: median ms", atMost(5.5), "small_ms")
	row("The same beside 1,000 streams: median ms", atMost(8), "busy_small_ms")
}

func programs(t *table) {
	t.header("", "plain TCP, no cap", "tunnels", "in place", "target in place")
	link := t.emulated("link")
	row := func(label string, goal target, figure string) {
		var direct any = ""
		if len(link) > 0 && link[0].Figures["plain"+figure] > 0 {
			direct = link.figure("plain" + figure)
		}
		t.claim(label, link.figure("place"+figure), goal, direct, link.figure("tunnel"+figure))
	}
	row("8 endless connections: Gbps", atLeast(24), "_gbps")
	row("8 endless connections: cores of both agents", atMost(1.2), "_cores")
	row("1 fetching connection: Gbps", noTarget, "1_gbps")
	row("2,000 fetching connections: Gbps", atLeast(24), "2000_gbps")
	row("2,000 fetching connections: cores of both agents", atMost(1.2), "2000_cores")
	row("Another tenant's 10 MB beside those: median ms", atMost(6), "2000_small_ms")
	row("A lone fetch of 50 KB: median ms", noTarget, "_fetch_ms")
	overPlain := func(label string, goal target, figure string) {
		direct := link.figure("plain" + figure)
		t.claim(label, link.figure("place"+figure).over(direct), goal, "", link.figure("tunnel"+figure).over(direct))
	}
	overPlain("1 fetching connection: Gbps over plain TCP's", atLeast(0.85), "1_gbps")
	overPlain("A lone fetch: time over plain TCP's", atMost(1.5), "_fetch_ms")
}

func control(t *table) {
	t.header("", "shufflefair", "target")
	row := rowsOf(t, "control-2000")
	row("2,000 hosts: the leader's cores", atMost(0.7), "leader_cores")
	row("the leader's memory, MB", noTarget, "rss_mb")
	row("registration p99, ms", noTarget, "register_p99_ms")
	row("p99 from a seal to its answer, ms", atMost(10), "seal_p99_ms")
	row("a call's longest wait at a planned stop, ms", atMost(50), "longest_wait_ms")
	row = rowsOf(t, "control-10000")
	row("10,000 hosts: the leader's cores", noTarget, "leader_cores")
	row("the leader's memory, MB", noTarget, "rss_mb")
	row("registration p99 outside the 300 ms after a kill, ms", atMost(25), "calm_p99_ms")
	row("a call's longest wait at a kill, ms", atMost(300), "longest_wait_ms")
	row("leases that expired", atMost(0), "leases_expired")
	row = rowsOf(t, "control-20000")
	row("20,000 hosts: the leader's cores", atMost(5), "leader_cores")
	row("the leader's memory, MB", noTarget, "rss_mb")
	row("p99 age of the saved byte counts, ms", atMost(800), "unsaved_p99_ms")
	row("registration p99 with three kills in a row, ms", atMost(25), "calm_p99_ms")
	row("leases that expired", atMost(0), "leases_expired")
}

var sparkJobs = map[string]string{
	"queries_p95": "short queries beside the sort, p95", "sort": "the sort beside the queries", "sort_alone": "the sort alone",
	"query": "a tiny query", "joins": "a query with three joins", "large_sort": "the sort",
}

func spark(t *table) {
	t.header("setup", "transport", "job", "stock Spark, s", "with the plugin, s", "ratio")
	for _, rs := range t.groups(results.Spark) {
		for _, name := range slices.Sorted(maps.Keys(rs[0].Figures)) {
			job, ok := strings.CutPrefix(name, "stock.")
			if !ok {
				continue
			}
			stock, scheduled := rs.figure(name), rs.figure("scheduled."+job)
			t.row(rs[0].Name, rs[0].Variant, sparkJobs[job], stock, scheduled, number(scheduled.median()/stock.median()))
		}
	}
}

func realMachines(t *table) {
	t.header("run", "hosts", "policy", "small p99 slowdown", "mean CCT, ms", "median registration, ms", "longest stall, s")
	for _, rs := range t.groups(results.Real) {
		t.row("`"+rs[0].Name+"`", plain(float64(rs[0].Hosts)), rs[0].Variant,
			rs.figure("small_p99"), rs.figure("cct_ms"), rs.figure("register_ms"), rs.figure("stall_ms").times(1e-3))
	}
}
