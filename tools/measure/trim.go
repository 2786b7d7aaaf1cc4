package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/internal/lab/linkbench"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/spark"
	"github.com/shufflefair/shufflefair/tools/internal/results"
)

// These maps give each figure's name in a stored run, and its path in the JSON that the command printed.
var (
	workloadFigures = map[string]string{
		"small_p50":   "sizes.small.slowdown.p50",
		"smalls":      "sizes.small.coflows",
		"small_p99":   "sizes.small.slowdown.p99",
		"delivered":   "delivered.small.slowdown.p99",
		"cct_ms":      "sizes.all.cct_ms.mean",
		"slowdown":    "sizes.all.slowdown.mean",
		"stall_ms":    "sizes.all.max_stall_ms",
		"makespan_ms": "makespan_ms",
		"unfinished":  "unfinished",
		"agent_cores": "machine.agent_cores",
		"stolen":      "machine.stolen",
	}
	// The slowest small coflows' mean time between these events of their timelines is kept as tail.EVENT, after the later.
	tailEvents  = []string{"admitted", "opened", "last_byte", "word", "complete"}
	realFigures = map[string]string{
		"register_ms": "small_path_ms.register.p50",
		"complete_ms": "small_path_ms.complete.p50",
		"leader_in":   "leader.messages_per_s",
	}
	controlFigures = map[string]string{
		"leader_cores":    "leader_cores",
		"all_cores":       "coordinator_cores",
		"rss_mb":          "leader_rss_mb",
		"register_p99_ms": "register_ms.p99",
		"unsaved_p99_ms":  "unsaved_ms.p99",
		"calm_p99_ms":     "register_outside_elections_ms.p99",
		"seal_p99_ms":     "complete_ms.p99",
		"longest_wait_ms": "longest_wait_ms",
		"leases_expired":  "leases_expired",
		"unfinished":      "unfinished",
	}
	linkFigures = map[string]string{
		"gbps":            "gbps",
		"direct_gbps":     "direct_gbps",
		"sender":          "sender_cores",
		"receiver":        "receiver_cores",
		"encrypted_gbps":  "encrypted.gbps",
		"small_ms":        "small_ms.p50",
		"direct_small_ms": "direct_small_ms.p50",
		"busy_gbps":       "busy.0.gbps",
		"busy_sender":     "busy.0.sender_cores",
		"busy_receiver":   "busy.0.receiver_cores",
		"busy_small_ms":   "busy.0.small_ms.p50",
	}
)

// A printed report is what sim, bench run, bench merge, bench control, bench link or bench spark wrote with --json.
// The fields here tell those apart, and hold what is no plain number.
type printed struct {
	Kind     string                    `json:"kind"`
	Policy   string                    `json:"policy"`
	Hosts    int                       `json:"hosts"`
	Scale    float64                   `json:"scale"`
	Sizes    map[string]report.Group   `json:"sizes"`
	Classes  map[string]report.Group   `json:"classes"`
	Promises map[string]report.Verdict `json:"promises"`
	Problems []string                  `json:"problems"`
	Slowest  []map[string]any          `json:"slowest_small"`

	Agents       int                `json:"agents"`
	CapacityGbps float64            `json:"capacity_gbps"`
	Tunnel       *linkbench.Program `json:"tunnel"`
	InPlace      *linkbench.Program `json:"in_place"`
	Turns        []spark.Turn       `json:"turns"`
	Costs        []spark.Cost       `json:"costs"`
}

// trim reduces a report to the figures that the documents use.
func trim(text []byte) (results.Run, error) {
	var p printed
	var tree any
	if err := errors.Join(json.Unmarshal(text, &p), json.Unmarshal(text, &tree)); err != nil {
		return results.Run{}, fmt.Errorf("this is not what --json prints: %w", err)
	}
	run := results.Run{Kind: p.Kind, Variant: p.Policy, Hosts: p.Hosts, Scale: p.Scale, Figures: map[string]float64{}}
	pick := func(paths map[string]string) {
		for name, path := range paths {
			if x, ok := lookUp(tree, path); ok {
				run.Figures[name] = x
			}
		}
	}
	switch {
	case len(p.Sizes) > 0:
		pick(workloadFigures)
		if p.Kind == results.Real {
			pick(realFigures)
		}
		pickTail(p.Slowest, run.Figures)
		for name, class := range p.Classes {
			run.Figures[name+".mean"] = class.Slowdown.Mean
			run.Figures[name+".p99"] = class.Slowdown.P99
		}
		findings := report.Findings{Promises: p.Promises}
		run.Broken = findings.Broken()
		run.Void = findings.Void()
		run.Failure = strings.Join(p.Problems, "; ")
	case p.Agents > 0:
		run.Hosts = p.Agents
		pick(controlFigures)
		if broken, _ := lookUp(tree, "service_rollback.broken"); broken > 0 {
			run.Broken = []string{"service_rollback"}
		}
	case p.CapacityGbps > 0:
		run.Hosts = 2
		pick(linkFigures)
		pickProgram("tunnel", p.Tunnel, run.Figures)
		pickProgram("place", p.InPlace, run.Figures)
	case len(p.Turns) > 0 || len(p.Costs) > 0:
		run.Kind = results.Spark
		pickSpark(p, run.Figures)
	default:
		return run, errors.New("this is not the report of sim or of a bench command")
	}
	for name, x := range run.Figures {
		run.Figures[name], _ = strconv.ParseFloat(strconv.FormatFloat(min(x, 1e300), 'g', 4, 64), 64)
	}
	return run, nil
}

// pickTail says where the slowest small coflows' time went, in units of slowdown, so that a large one does not outweigh the others.
func pickTail(timelines []map[string]any, figures map[string]float64) {
	for _, timeline := range timelines {
		var before float64
		slowdown, _ := lookUp(timeline, "slowdown")
		whole, _ := lookUp(timeline, "complete")
		for _, event := range tailEvents {
			if at, seen := lookUp(timeline, event); seen {
				figures["tail."+event] += max(0, at-before) / whole * slowdown / float64(len(timelines))
				before = max(before, at)
			}
		}
	}
}

// pickProgram keeps what an unmodified program got: with endless streams, and with each number of fetching connections.
func pickProgram(name string, p *linkbench.Program, figures map[string]float64) {
	if p == nil {
		return
	}
	figures[name+"_gbps"] = p.Gbps
	figures[name+"_cores"] = p.SenderCores + p.ReceiverCores
	figures[name+"_fetch_ms"] = p.LoneFetchMS.P50
	if p.PlainLoneFetchMS.P50 > 0 {
		figures["plain_fetch_ms"] = p.PlainLoneFetchMS.P50
	}
	for _, c := range p.ByConnections {
		if !c.Fetching || c.Idle > 0 {
			continue
		}
		prefix := fmt.Sprint(name, c.Count)
		figures[prefix+"_gbps"] = c.Gbps
		figures[prefix+"_cores"] = c.SenderCores + c.ReceiverCores
		figures[prefix+"_small_ms"] = c.SmallMS.P50
		if c.PlainGbps > 0 {
			figures[fmt.Sprint("plain", c.Count, "_gbps")] = c.PlainGbps
		}
	}
}

// pickSpark keeps a time in seconds for each side: the median of the rounds, or the 95th percentile of all short queries.
func pickSpark(p printed, figures map[string]float64) {
	for _, cost := range p.Costs {
		figures["stock."+cost.Job] = cost.Stock.P50
		figures["scheduled."+cost.Job] = cost.Scheduled.P50
	}
	times := map[string][]float64{}
	for _, turn := range p.Turns {
		side := "stock."
		if turn.Scheduled {
			side = "scheduled."
		}
		times[side+"sort_alone"] = append(times[side+"sort_alone"], turn.SortAlone)
		times[side+"sort"] = append(times[side+"sort"], turn.Sort)
		times[side+"queries_p95"] = append(times[side+"queries_p95"], turn.Queries...)
	}
	for name, seconds := range times {
		summary := report.Summarize(seconds)
		figures[name] = summary.P50
		if strings.HasSuffix(name, "p95") {
			figures[name] = summary.P95
		}
	}
}

// lookUp follows a path of keys and indexes, separated by dots, to a number.
func lookUp(tree any, path string) (float64, bool) {
	for step := range strings.SplitSeq(path, ".") {
		switch node := tree.(type) {
		case map[string]any:
			tree = node[step]
		case []any:
			i, err := strconv.Atoi(step)
			if err != nil || i >= len(node) {
				return 0, false
			}
			tree = node[i]
		default:
			return 0, false
		}
	}
	x, ok := tree.(float64)
	return x, ok
}
