package runbench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Leader tells how much the leader had to do while coflows arrived. Reports and leases are by its own count, which leaves
// out any second in which it changed.
type Leader struct {
	Seconds         float64 `json:"seconds"`
	MessagesPerS    float64 `json:"messages_per_s"` // into it: reports and the jobs' calls
	ReportsPerS     float64 `json:"reports_per_s"`
	LeasesPerS      float64 `json:"leases_per_s"`
	PeakReportsPerS float64 `json:"peak_reports_per_s"`
	PeakLeasesPerS  float64 `json:"peak_leases_per_s"`
	ReportGapMS     float64 `json:"report_gap_ms"` // the longest that it was seen to ask for
	MostAtFloor     uint32  `json:"most_hosts_at_floor"`
	Elections       uint64  `json:"elections"`
}

// watchLeader asks for the status every second from one time to another. It returns nil if it learned nothing.
func watchLeader(ctx context.Context, admin apiv1.AdminServiceClient, from, to coflow.Time) *Leader {
	l := Leader{Seconds: (to - from).Seconds()}
	var was *apiv1.GetStatusResponse
	var wasAt coflow.Time
	var reports, leases, seconds float64
	for at := from; at <= to && clock.Pause(ctx, at-clock.Now()); at = max(at+time.Second, wasAt+time.Second/2) {
		status, err := admin.GetStatus(ctx, &apiv1.GetStatusRequest{})
		if err != nil || status.Effort == nil || status.Member != status.Leader {
			continue
		}
		now := clock.Now()
		if was != nil && was.Term != status.Term {
			l.Elections++
		} else if was != nil {
			in := float64(status.Effort.Reports - was.Effort.Reports)
			out := float64(status.Effort.Leases - was.Effort.Leases)
			gap := (now - wasAt).Seconds()
			reports = reports + in
			leases = leases + out
			seconds = seconds + gap
			l.PeakReportsPerS = max(l.PeakReportsPerS, report.Round(in/gap))
			l.PeakLeasesPerS = max(l.PeakLeasesPerS, report.Round(out/gap))
		}
		l.ReportGapMS = max(l.ReportGapMS, report.MS(status.Effort.ReportGap.AsDuration()))
		l.MostAtFloor = max(l.MostAtFloor, status.HostsAtFloor)
		was = status
		wasAt = now
	}
	if seconds == 0 {
		return nil
	}
	l.ReportsPerS = report.Round(reports / seconds)
	l.LeasesPerS = report.Round(leases / seconds)
	l.MessagesPerS = l.ReportsPerS
	return &l
}

func (s *session) callsDuringArrivals(origin coflow.Time) (n int) {
	for _, c := range s.history.Calls {
		if c.Start >= origin && c.Start <= origin+s.Workload.Span() {
			n++
		}
	}
	return n
}

func (l *Leader) countCalls(n int) {
	l.MessagesPerS = report.Round(l.MessagesPerS + float64(n)/l.Seconds)
}

func (l *Leader) print(w io.Writer) {
	fmt.Fprintf(w, "While coflows arrived, the leader took %.0f messages a second. Of those %.0f were reports, and %.0f at most; it sent %.0f leases, and %.0f at most.\n",
		l.MessagesPerS, l.ReportsPerS, l.PeakReportsPerS, l.LeasesPerS, l.PeakLeasesPerS)
	fmt.Fprintf(w, "It changed %d times, asked for up to %s between reports, and saw at most %d hosts at the floor.\n",
		l.Elections, report.Duration(l.ReportGapMS), l.MostAtFloor)
}
