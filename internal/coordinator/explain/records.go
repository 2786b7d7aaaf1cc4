package explain

// This file says where the time of ended coflows went, from their records.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	maxQueries, maxSlowest = 20, 10
	maxGaps                = 100
	// precision is that of the times in words.
	precision = time.Millisecond / 10
)

func moment[T ~int64](at T) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, int64(at))) }

func sideOf(r *history.Record) coflow.Side {
	if r.WorstIsEgress {
		return coflow.Egress
	}
	return coflow.Ingress
}

// ShowRecord converts a record for the API.
func ShowRecord(r *history.Record) *apiv1.Record {
	var sum history.Sum
	sum.Add(r)
	shown := &apiv1.Record{
		Id: r.Id, Tenant: r.Tenant, Name: r.Name, Application: r.Application, Job: r.Job, Inferred: r.Inferred, State: apiv1.State(r.State),
		Reason: r.Reason, BeganAt: moment(r.BeganAt), EndedAt: moment(r.EndedAt), Spent: showSum(&sum), WorstHost: r.WorstHost,
		Provisional: history.IsProvisional(r),
	}
	if r.WorstHost != "" {
		shown.WorstSide = sideOf(r).String()
	}
	return shown
}

func showSum(s *history.Sum) *apiv1.Spent {
	shown := &apiv1.Spent{
		Coflows: uint32(s.Coflows), Bytes: float64(s.Bytes), BytesAreLowerBound: s.BytesAreLowerBound, Seconds: s.Took.Seconds(),
		AdmissionSeconds: s.Queued.Seconds(), AloneSeconds: s.Alone.Seconds(), WaitedSeconds: s.Waited.Seconds(), TimesAreLowerBound: s.Recovered,
	}
	for _, w := range history.Ahead(s.Ahead) {
		shown.Ahead = append(shown.Ahead, &apiv1.TenantAhead{Tenant: w.Tenant, Seconds: time.Duration(w.Time).Seconds()})
	}
	return shown
}

// ShowGaps converts a page's gaps for the API, and puts them into words. Of very many, the oldest are joined.
func ShowGaps(p history.Page) (shown []*apiv1.Gap, words string) {
	if len(p.Gaps) == 0 {
		return nil, ""
	}
	var total time.Duration
	for i, g := range p.Gaps {
		total += g.Until - g.Since
		if i > 0 && i <= len(p.Gaps)-maxGaps {
			shown[0].Until = moment(g.Until)
		} else {
			shown = append(shown, &apiv1.Gap{Since: moment(g.Since), Until: moment(g.Until)})
		}
	}
	last := shown[len(shown)-1]
	words = fmt.Sprintf("between %s and %s", last.Since.AsTime().Format(time.RFC3339), last.Until.AsTime().Add(time.Second-1).Format(time.RFC3339))
	if len(p.Gaps) > 1 {
		words = fmt.Sprintf("in %d periods, of %v in all, the last %s", len(p.Gaps), total.Round(time.Second), words)
	}
	why := "the leader changed, or the records are not on this coordinator"
	switch {
	case p.Problem != nil:
		why = "the leader cannot read all of its history"
	case p.IsCut:
		why = "one answer takes in only the newest records, so ask about a shorter time"
	case p.IsMixed:
		why = "a tenant ended coflows of too many runs at once, and they share a sum"
	case p.IsFull:
		why = "the history is full, and has dropped the oldest records of the tenants that have most"
	case p.Expired:
		why = "the history does not keep records for so long"
	}
	return shown, fmt.Sprintf("This may lack coflows that ended %s: %s.", words, why)
}

// A timeSheet is the time of one tenant's coflows, or of several tenants'.
type timeSheet struct {
	history.Sum
	tenant string                   // or empty for several
	ports  map[string]time.Duration // the waits of the coflows whose worst each was
}

func sheetOf(records ...*history.Record) *timeSheet {
	s := &timeSheet{ports: map[string]time.Duration{}}
	for i, r := range records {
		s.Add(r)
		if i == 0 {
			s.tenant = r.Tenant
		} else if s.tenant != r.Tenant {
			s.tenant = ""
		}
		if r.WorstHost != "" {
			s.ports["the "+sideOf(r).String()+" port of "+r.WorstHost] += time.Duration(r.Waited)
		}
	}
	return s
}

func (s *timeSheet) worstPort() (worst string) {
	for _, port := range slices.Sorted(maps.Keys(s.ports)) {
		if s.ports[port] > s.ports[worst] {
			worst = port
		}
	}
	return worst
}

func (s *timeSheet) whose(tenant string) string {
	switch tenant {
	case "":
		return "unnamed tenants"
	case s.tenant:
		return "other coflows of its own tenant, " + tenant
	}
	return "the tenant " + tenant
}

func (s *timeSheet) hardlyWaited() bool { return s.Waited < max(time.Millisecond, s.Took/50) }

// waitInBrief is empty if the wait was slight. Otherwise it begins with a space.
func (s *timeSheet) waitInBrief(who string) string {
	if s.hardlyWaited() {
		return ""
	}
	text := fmt.Sprintf(" %s waited %v for the network", who, s.Waited.Round(time.Millisecond))
	switch ahead := history.Ahead(s.Ahead); {
	case len(ahead) > 0 && time.Duration(ahead[0].Time) >= s.Waited/2:
		return text + ", mostly behind " + s.whose(ahead[0].Tenant) + "."
	case len(ahead) > 0 && time.Duration(ahead[0].Time) >= s.Waited/10:
		return text + ", partly behind " + s.whose(ahead[0].Tenant) + "."
	}
	return text + ", and the hosts have traced little of that to any one tenant."
}

// findings divides the time.
func (s *timeSheet) findings() (all []*apiv1.Finding) {
	left := s.Took
	add := func(topic string, spent time.Duration, text string) {
		spent = min(spent, left)
		left -= spent
		if spent >= precision {
			part := 100 * spent.Seconds() / s.Took.Seconds()
			all = append(all, &apiv1.Finding{Topic: topic, Text: fmt.Sprintf("%v (%.0f%%) %s.", spent.Round(precision), part, text)})
		}
	}
	add("admission", s.Queued, "went by before it was admitted")
	add("transfer", s.Alone, "is what its busiest port takes for its bytes alone")
	waiting := "went to other traffic or to a fault, while its programs were ready"
	if worst := s.worstPort(); worst != "" {
		waiting += ". It waited longest at " + worst
	}
	add("waiting", s.Waited, waiting)
	if len(s.Ahead) > 0 {
		all = append(all, &apiv1.Finding{Topic: "ahead", Text: s.whoWasAhead()})
	}
	add("job", left, "was the job's own: it had not yet written, was not reading, or had yet to say that it was done")
	if s.Recovered {
		all = append(all, &apiv1.Finding{Topic: "caution", Text: "The leader changed just as a coflow ended, or heard of its bytes only later, so its time on the network may have been longer."})
	}
	return all
}

func (s *timeSheet) whoWasAhead() string {
	var parts []string
	rest := s.Waited
	for _, w := range history.Ahead(s.Ahead) {
		rest -= time.Duration(w.Time)
		parts = append(parts, fmt.Sprintf("%v behind %s", time.Duration(w.Time).Round(precision), s.whose(w.Tenant)))
	}
	text := "Of that wait: " + strings.Join(parts, "; ") + "."
	if rest >= max(s.Waited/20, precision) {
		text += fmt.Sprintf(" The other %v went to its hosts' turns not meeting, or to a cap, an uplink, slow hosts or a fault.", rest.Round(precision))
	}
	return text
}

// SumRecords explains all the records of a page together.
func SumRecords(p history.Page) *apiv1.SumRecordsResponse {
	s := sheetOf(p.Records...)
	answer := &apiv1.SumRecordsResponse{Total: showSum(&s.Sum), Verdict: "No ended coflow matches."}
	answer.Gaps, answer.MayLack = ShowGaps(p)
	if len(p.Records) == 0 {
		return answer
	}
	carried := coflow.Bytes(s.Bytes).Rounded()
	if s.BytesAreLowerBound {
		carried = "at least " + carried
	}
	answer.Verdict = fmt.Sprintf("In all, %s carried %s in %v, if their times are added up.%s",
		count(s.Coflows, "ended coflow"), carried, s.Took.Round(time.Millisecond), cmp.Or(s.waitInBrief("They"), " They hardly waited for the network."))
	answer.Findings = s.findings()
	answer.Tenants = groups(p.Records, len(p.Records), func(*history.Record) string { return "" })
	answer.Queries = groups(p.Records, maxQueries, history.QueryOf)
	single := slices.DeleteFunc(slices.Clone(p.Records), func(r *history.Record) bool { return r.Id == 0 })
	slices.SortStableFunc(single, func(a, b *history.Record) int { return cmp.Compare(b.Waited, a.Waited) })
	for _, r := range single[:min(len(single), maxSlowest)] {
		answer.Coflows = append(answer.Coflows, ShowRecord(r))
	}
	return answer
}

// groups adds up each tenant's records by some name, and returns those that have waited longest.
func groups(records []*history.Record, most int, nameOf func(*history.Record) string) (shown []*apiv1.RecordGroup) {
	sums := map[[2]string]*history.Sum{}
	for _, r := range records {
		key := [2]string{r.Tenant, nameOf(r)}
		if sums[key] == nil {
			sums[key] = new(history.Sum)
		}
		sums[key].Add(r)
	}
	keys := slices.SortedFunc(maps.Keys(sums), func(a, b [2]string) int {
		return cmp.Or(cmp.Compare(sums[b].Waited, sums[a].Waited), slices.Compare(a[:], b[:]))
	})
	for _, key := range keys[:min(len(keys), most)] {
		shown = append(shown, &apiv1.RecordGroup{Tenant: key[0], Query: key[1], Spent: showSum(sums[key])})
	}
	return shown
}

// endedSheet returns the time of a coflow that has ended, or nil if nothing is known of that.
func (e *Evidence) endedSheet() *timeSheet {
	r, c := e.Record, e.Coflow
	if r == nil && e.NetworkTime.Alone == 0 {
		return nil
	} else if r == nil {
		r = &history.Record{
			BeganAt: int64(c.RegisteredAt), EndedAt: int64(c.EndedAt), Queued: int64(max(c.AdmittedAt-c.RegisteredAt, 0)),
			Alone: int64(e.NetworkTime.Alone), Waited: int64(e.NetworkTime.Waited()),
		}
	}
	return sheetOf(r)
}

// capOver names a cap if most of a wait was behind nobody, as it is under one. A record does not say which caps applied then.
// The result is empty, or begins with a space.
func (e *Evidence) capOver(s *timeSheet) string {
	var behindOthers time.Duration
	for _, w := range history.Ahead(s.Ahead) {
		behindOthers += time.Duration(w.Time)
	}
	tenant, _ := e.Setup.TenantNamed(s.tenant)
	department, _ := e.Setup.DepartmentOf(tenant)
	for _, t := range []registry.Tenant{tenant, department} {
		if t.Cap.IsSet() && !s.hardlyWaited() && behindOthers < s.Waited/2 {
			return fmt.Sprintf(" The likely cause is the cap that %s has now: `shufflefair tenant list` shows it.", t.Name)
		}
	}
	return ""
}

func (e *Evidence) explainEnded() *apiv1.ExplainResponse {
	answer := &apiv1.ExplainResponse{Limit: apiv1.Limit_LIMIT_NONE}
	if r := e.Record; r != nil {
		e.NetworkTime.Alone, e.NetworkTime.Busy = time.Duration(r.Alone), time.Duration(r.Alone+r.Waited)
		answer.Record = ShowRecord(r)
	}
	answer.Verdict = e.ended()
	if s := e.endedSheet(); s != nil && s.Alone+s.Waited > 0 {
		answer.NetworkTime = &apiv1.NetworkTime{AloneSeconds: s.Alone.Seconds(), WaitedSeconds: s.Waited.Seconds(), Host: e.Record.GetWorstHost()}
		answer.Verdict += s.waitInBrief("It")
		answer.Verdict += e.capOver(s)
		answer.Findings = s.findings()
	} else if e.Coflow.Service != 0 {
		answer.Findings = []*apiv1.Finding{{Topic: "unknown", Text: "Where its time went is not known. " +
			"It was too small for a record of its own, or that is lost, or its hosts have not said."}}
	}
	return answer
}
