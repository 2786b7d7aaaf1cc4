package controlbench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// maxLoadLag is several times the millisecond to which the synthetic agents keep time.
const maxLoadLag = 10 * time.Millisecond

// A Result holds means over the measured window, unless it says otherwise.
type Result struct {
	Kind          string  `json:"kind"`
	Agents        int     `json:"agents"`
	ActiveCoflows float64 `json:"active_coflows"`
	FlowsPerS     float64 `json:"flows_per_s"`
	Seconds       float64 `json:"seconds"`
	MachineCores  int     `json:"machine_cores"`

	MessagesPerS      float64 `json:"messages_per_s"`     // into the leader: reports, clients' calls and members' answers
	MessagesOutPerS   float64 `json:"messages_out_per_s"` // leases, answers to clients, and all that it sends to members
	ReportsPerS       float64 `json:"reports_per_s"`
	PeakReportsPerS   float64 `json:"peak_reports_per_s"` // in the busiest second
	ToMembersPerS     float64 `json:"to_members_per_s"`
	LeasesPerS        float64 `json:"leases_per_s"`
	RegistrationsPerS float64 `json:"registrations_per_s"`
	AtHomesPerS       float64 `json:"registrations_at_homes_per_s"` // those of them that a home admitted
	ReportGapMS       float64 `json:"report_gap_ms"`                // the longest that the leader was seen to ask for

	// These are the parts of the time for which the leader's two serial stages were at work, and the same in their busiest seconds.
	PlannerBusy     float64 `json:"planner_busy"`
	PlannerPeakBusy float64 `json:"planner_peak_busy"`
	LogBusy         float64 `json:"log_busy"`
	LogPeakBusy     float64 `json:"log_peak_busy"`

	// These are left out if the coordinators ran on other machines.
	CoordinatorCores float64   `json:"coordinator_cores,omitzero"` // of all members together
	LeaderCores      float64   `json:"leader_cores,omitzero"`
	LeaderPeakCores  float64   `json:"leader_peak_cores,omitzero"` // in the busiest second
	FollowerCores    float64   `json:"follower_cores,omitzero"`    // of one
	LoadCores        float64   `json:"load_cores,omitzero"`        // of the synthetic agents and jobs
	LeaderRSSMB      float64   `json:"leader_rss_mb,omitzero"`     // the most
	RSSBySecond      []float64 `json:"leader_rss_mb_by_second,omitzero"`

	Plan      report.Summary `json:"plan_ms"`
	Staleness report.Summary `json:"staleness_ms"` // from a change at an agent to the lease that answers its report
	Register  report.Summary `json:"register_ms"`  // These two include the calls during faults.
	Complete  report.Summary `json:"complete_ms"`  // from a coflow's last flow until its job knows
	Unsaved   report.Summary `json:"unsaved_ms"`   // the age of a coflow's durable count, which a failover would roll back to
	LoadLag   report.Summary `json:"load_lag_ms"`  // how late the synthetic agents were, which is part of staleness

	// These leave out the calls that met the 300 ms after a leader's kill.
	RegisterOutsideElections report.Summary `json:"register_outside_elections_ms,omitzero"`
	CompleteOutsideElections report.Summary `json:"complete_outside_elections_ms,omitzero"`

	RegisterP99BySecond []float64 `json:"register_p99_ms_by_second"` // by when the job was due

	Bystander report.Summary `json:"bystander_register_ms,omitzero"` // registrations of a process that plays no load
	// BystanderWaitMS is the longest of those in the faults. LongestWaitMS also has the time in which one process answers a new leader for 2,000 agents.
	BystanderWaitMS float64 `json:"bystander_longest_wait_ms,omitempty"`

	Elections uint64 `json:"elections"`

	// These cover the whole run, the failover included.
	StartMS          float64 `json:"start_ms"`             // from when the agents began to dial, until all had their connections and a lease
	StartLagMS       float64 `json:"load_lag_at_start_ms"` // the p99 of how late the synthetic agents were before the window
	LeasesExpired    int64   `json:"leases_expired"`
	ExpiredAtStart   int64   `json:"leases_expired_at_start"`   // those of them that did before the window, when the load is busiest
	ExpiredWhileLate int64   `json:"leases_expired_while_late"` // those whose synthetic agent was itself half a second late
	LeaseMarginMS    float64 `json:"lease_margin_ms"`           // the least that a lease had left when the next came
	FailoverMS       float64 `json:"failover_ms,omitempty"`     // from the kill until every agent had a new leader's lease
	LongestWaitMS    float64 `json:"longest_wait_ms,omitempty"` // of any call, while coordinators were killed or stopped
	Withheld         int64   `json:"counts_withheld"`           // look-ups whose answers had no count, and so escape the check of service_rollback
	Unfinished       int64   `json:"unfinished"`
	FirstFailure     string  `json:"first_failure,omitempty"`

	Rollback            Rollback  `json:"service_rollback"`
	OldestCountBySecond []float64 `json:"oldest_count_ms_by_second"`
}

func (r *Result) judgeCounts(workers []workerResult, kills []time.Duration) {
	for i := range workers {
		for _, seen := range workers[i].LookUps {
			r.Rollback.check(seen, kills)
			second := int(seen.At / time.Second)
			for len(r.OldestCountBySecond) <= second {
				r.OldestCountBySecond = append(r.OldestCountBySecond, 0)
			}
			r.OldestCountBySecond[second] = max(r.OldestCountBySecond[second], report.MS(seen.Age))
		}
	}
}

func newResult(o Options, w *window, workers []workerResult) *Result {
	sum := workerResult{LeastMargin: coflow.Never}
	for i := range workers {
		c := &workers[i]
		sum.Staleness.Merge(&c.Staleness)
		sum.Lag.Merge(&c.Lag)
		sum.LagAtStart.Merge(&c.LagAtStart)
		sum.Unsaved.Merge(&c.Unsaved)
		sum.Withheld += c.Withheld
		sum.Register.merge(&c.Register)
		sum.Complete.merge(&c.Complete)
		sum.Calls = sum.Calls + c.Calls
		sum.Flows = sum.Flows + c.Flows
		sum.Active = sum.Active + c.Active
		sum.Unfinished = sum.Unfinished + c.Unfinished
		sum.Expired = sum.Expired + c.Expired
		sum.AtHomes += c.AtHomes
		sum.Registrations += c.Registrations
		sum.ExpiredWhileLate += c.ExpiredWhileLate
		sum.ExpiredAtStart += c.ExpiredAtStart
		sum.Failure = cmp.Or(sum.Failure, c.Failure)
		sum.LeastMargin = min(sum.LeastMargin, c.LeastMargin)
		sum.Started = max(sum.Started, c.Started)
		sum.LastNewTerm = max(sum.LastNewTerm, c.LastNewTerm)
		sum.LastRegistered = max(sum.LastRegistered, c.LastRegistered)
	}
	per := func(count float64, d time.Duration) float64 { return report.Round(count / d.Seconds()) }
	r := &Result{
		Kind: "emulated", Agents: o.Agents, Seconds: o.Duration.Seconds(), MachineCores: runtime.NumCPU(),
		ActiveCoflows: per(sum.Active.Seconds(), o.Duration), FlowsPerS: per(float64(sum.Flows), o.Duration),
		RegistrationsPerS: per(float64(sum.Registrations), max(o.Duration, sum.LastRegistered)),
		AtHomesPerS:       per(float64(sum.AtHomes), max(o.Duration, sum.LastRegistered)),
		Plan:              w.Plans.Summary(), Staleness: sum.Staleness.Summary(),
		Unsaved: sum.Unsaved.Summary(), LoadLag: sum.Lag.Summary(),
		StartMS: report.MS(sum.Started), ExpiredAtStart: sum.ExpiredAtStart, LeasesExpired: sum.Expired, LeaseMarginMS: report.MS(sum.LeastMargin), Unfinished: sum.Unfinished, FirstFailure: sum.Failure,
	}
	var register, complete report.Summary
	r.Register, register = sum.Register.summarize(w.Kills)
	r.Complete, complete = sum.Complete.summarize(w.Kills)
	if o.Failover || o.RollingRestart {
		r.RegisterOutsideElections, r.CompleteOutsideElections = register, complete
	}
	if w.Bystander != nil {
		r.Bystander = w.Bystander.InWindow.Summary()
		if len(w.Kills) > 0 {
			r.BystanderWaitMS = report.MS(w.Bystander.longestLater())
		}
	}
	r.ExpiredWhileLate, r.Withheld = sum.ExpiredWhileLate, sum.Withheld
	r.StartLagMS = sum.LagAtStart.Summary().P99
	for second := range workers[0].RegisterBySecond {
		var all report.Histogram
		for i := range workers {
			all.Merge(&workers[i].RegisterBySecond[second])
		}
		r.RegisterP99BySecond = append(r.RegisterP99BySecond, all.Summary().P99)
	}
	if o.Failover || o.RollingRestart {
		r.LongestWaitMS = report.MS(max(sum.Register.longestLater(), sum.Complete.longestLater()))
	}
	if o.Failover {
		r.FailoverMS = report.MS(sum.LastNewTerm - w.Kills[0])
	}
	r.judgeCounts(workers, w.Kills)

	// A second in which the leader changed has no meaningful differences.
	var reports, leases, toMembers, fromMembers, leader, followers, load, planning, applying float64
	steady := time.Nanosecond
	for i, now := range w.Readings[1:] {
		was := w.Readings[i]
		if now.LeaderMB > 0 {
			r.LeaderRSSMB = max(r.LeaderRSSMB, report.Round(now.LeaderMB))
			r.RSSBySecond = append(r.RSSBySecond, float64(int(now.LeaderMB)))
		}
		r.ReportGapMS = max(r.ReportGapMS, report.MS(now.ReportGap))
		if terms := now.Term - was.Term; terms > 0 {
			r.Elections += terms
			continue
		}
		steady += now.At - was.At
		reports += float64(now.Reports - was.Reports)
		leases += float64(now.Leases - was.Leases)
		toMembers += float64(now.ToMembers - was.ToMembers)
		fromMembers += float64(now.FromMembers - was.FromMembers)
		leader += now.LeaderCPU - was.LeaderCPU
		followers += now.FollowersCPU - was.FollowersCPU
		load += now.LoadCPU - was.LoadCPU
		planned, applied := (now.Planning - was.Planning).Seconds(), (now.Applying - was.Applying).Seconds()
		planning, applying = planning+planned, applying+applied
		r.PlannerPeakBusy = max(r.PlannerPeakBusy, per(planned, now.At-was.At))
		r.LogPeakBusy = max(r.LogPeakBusy, per(applied, now.At-was.At))
		r.LeaderPeakCores = max(r.LeaderPeakCores, per(now.LeaderCPU-was.LeaderCPU, now.At-was.At))
		r.PeakReportsPerS = max(r.PeakReportsPerS, per(float64(now.Reports-was.Reports), now.At-was.At))
	}
	calls := per(float64(sum.Calls), o.Duration)
	r.ReportsPerS = per(reports, steady)
	r.LeasesPerS = per(leases, steady)
	r.ToMembersPerS = per(toMembers, steady)
	r.MessagesPerS = report.Round(calls + per(reports+fromMembers, steady))
	r.MessagesOutPerS = report.Round(calls + per(leases+toMembers, steady))
	r.CoordinatorCores = per(leader+followers, steady)
	r.LeaderCores = per(leader, steady)
	r.FollowerCores = per(followers/2, steady)
	r.PlannerBusy, r.LogBusy = per(planning, steady), per(applying, steady)
	r.LoadCores = per(load, steady)
	return r
}

// Err is nil if every lease was renewed in time, every job got its answers, and no count was rolled back too far.
func (r *Result) Err() (err error) {
	if r.LeasesExpired > 0 {
		err = fmt.Errorf("%d leases expired", r.LeasesExpired)
	}
	if r.ExpiredWhileLate > 0 {
		err = fmt.Errorf("%w, %d of them while this machine kept their agents from reporting", err, r.ExpiredWhileLate)
	}
	if r.Unfinished > 0 {
		err = errors.Join(err, fmt.Errorf("%d coflows did not finish; the first: %s", r.Unfinished, r.FirstFailure))
	}
	if r.Rollback.Broken > 0 {
		err = errors.Join(err, fmt.Errorf("%d counts broke service_rollback", r.Rollback.Broken))
	}
	return err
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "%s: 3 real coordinators, %d synthetic agents, %.0f active coflows, %.0f flows/s, for %g s\n\n",
		r.Kind, r.Agents, r.ActiveCoflows, r.FlowsPerS, r.Seconds)
	t := report.NewTable(w)
	fmt.Fprintf(t, "into the leader\t%.0f messages/s, of which %.0f reports and %.0f registrations (%.0f through homes)\n",
		r.MessagesPerS, r.ReportsPerS, r.RegistrationsPerS, r.AtHomesPerS)
	fmt.Fprintf(t, "out of it\t%.0f messages/s, of which %.0f to members\n", r.MessagesOutPerS, r.ToMembersPerS)
	if r.LeaderRSSMB > 0 {
		fmt.Fprintf(t, "leader\t%.2f cores (%.2f in its busiest second), %.0f MB\n", r.LeaderCores, r.LeaderPeakCores, r.LeaderRSSMB)
		fmt.Fprintf(t, "others\t%.2f cores in each follower, %.2f in all members, and %.1f in the load\n", r.FollowerCores, r.CoordinatorCores, r.LoadCores)
	}
	fmt.Fprintf(t, "at work\tthe planner for %.0f%% of the time (%.0f%% in its busiest second), applying the log for %.0f%% (%.0f%%)\n",
		100*r.PlannerBusy, 100*r.PlannerPeakBusy, 100*r.LogBusy, 100*r.LogPeakBusy)
	fmt.Fprintf(t, "leases\t%.0f/s; %d expired; the closest had %s left\n", r.LeasesPerS, r.LeasesExpired, report.Duration(r.LeaseMarginMS))
	fmt.Fprintf(t, "start\tevery agent had its connections and a lease after %s; %d expired before the window\n", report.Duration(r.StartMS), r.ExpiredAtStart)
	fmt.Fprintf(t, "elections\t%d\n", r.Elections)
	if r.ReportGapMS > 0 {
		fmt.Fprintf(t, "reports\tthe leader asked changes to wait for up to %s\n", report.Duration(r.ReportGapMS))
	}
	if r.FailoverMS != 0 {
		fmt.Fprintf(t, "failover\tevery agent had a new lease %s after the kill\n", report.Duration(r.FailoverMS))
	}
	if r.LongestWaitMS != 0 {
		fmt.Fprintf(t, "longest wait\ta call took %s in the faults", report.Duration(r.LongestWaitMS))
		if r.BystanderWaitMS != 0 {
			fmt.Fprintf(t, ", and a bystander's %s", report.Duration(r.BystanderWaitMS))
		}
		fmt.Fprintln(t)
	}
	if r.Withheld > 0 {
		fmt.Fprintf(t, "withheld\t%d answers had no count\n", r.Withheld)
	}
	if b := r.Rollback; b.Checked > 0 {
		fmt.Fprintf(t, "rollback\t%d of %d counts broke service_rollback; the worst lacked %s of sending\n", b.Broken, b.Checked, report.Duration(b.WorstMS))
	}
	fmt.Fprintln(t, "\nms\tmean\tp50\tp95\tp99")
	for _, row := range []struct {
		name string
		report.Summary
	}{
		{"plan", r.Plan}, {"staleness", r.Staleness}, {"register", r.Register}, {"  outside elections", r.RegisterOutsideElections}, {"  for a bystander", r.Bystander},
		{"complete", r.Complete}, {"  outside elections", r.CompleteOutsideElections},
		{"age of saved counts", r.Unsaved}, {"load's own lag", r.LoadLag},
	} {
		if row.P99 > 0 {
			fmt.Fprintf(t, "%s\t%s\t%s\t%s\t%s\n", row.name,
				report.Figure(row.Mean), report.Figure(row.P50), report.Figure(row.P95), report.Figure(row.P99))
		}
	}
	t.Flush()
	if r.LoadLag.P99 > report.MS(maxLoadLag) {
		fmt.Fprintln(w, "\nThe load itself ran late, so this machine and not only the leader was the limit.")
	}
}
