package blackbox

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

const (
	second = time.Second
	// These are the times of the record's two faults.
	failover, outage = 20 * second, 40 * second
)

// A cleanRecord is a made-up record that keeps every promise: for 70 s one flow runs at 15% of its ports, through a failover and an
// outage, and then its coflow completes.
type cleanRecord struct {
	*record
	flow *flow
}

var cleanCoflow = key{"etl", "story"}

func newCleanRecord() cleanRecord {
	s := cleanRecord{
		&record{terms: terms{capacity: 1e6, slice: 0.1, lease: 2 * second, weights: weights}, length: 75 * second},
		&flow{coflow: cleanCoflow, src: "h0", dst: "h1", taken: 70 * second, sender: end{at: 71 * second}, receiver: end{at: 71 * second}},
	}
	s.flows = []*flow{s.flow}
	s.pace(span{}, 0)
	s.faults = []fault{
		{span: span{failover, failover + second}, sure: span{failover, failover + second}, effects: losesLeader},
		{span: span{outage, outage + 10*second}, sure: span{outage, outage + 10*second}, effects: stopsLeases},
	}
	s.addAnswer(0, register, client.Coflow{State: client.Active, Ticket: "ticket"})
	s.addAnswer(failover+second, lookUp, client.Coflow{State: client.Active, Service: s.flow.read.at(failover - second + 2*tick)})
	s.addAnswer(72*second, seal, client.Coflow{State: client.Complete, Sealed: true, Flows: 1, Service: s.flow.size})
	return s
}

// pace gives the flow another part of the port during one span.
func (s cleanRecord) pace(during span, part float64) {
	f := s.flow
	f.written = nil
	f.read = nil
	f.size = 0
	for _, t := range ticks(span{0, 70*second - tick}) {
		rate := 0.15 * s.capacity
		if during.from <= t && t < during.to {
			rate = part * s.capacity
		}
		f.written = append(f.written, point{t, f.size + 100})
		if rate > 0 {
			f.size += int64(rate * tick.Seconds())
			f.read = append(f.read, point{t + tick/2, f.size})
			f.written = append(f.written, point{t + tick/2, f.size + 100})
		}
	}
	f.size += 100
	f.read = append(f.read, point{70 * second, f.size})
}

// slow has the flow deliver half of its due, while a host's paths are slow from the start.
func (s cleanRecord) slow(host string, until moment) {
	s.pace(span{0, 70 * second}, 0.05)
	s.faults = []fault{{span: span{0, until}, host: host, effects: slowsData}}
}

func (s cleanRecord) addAnswer(at moment, v verb, answer client.Coflow) {
	answer.ID = 1
	s.calls = append(s.calls, call{span: span{at, at + tick}, verb: v, coflow: cleanCoflow, flows: answer.Flows, answer: answer})
}

// endConnections makes the coflow one of connections, whose seal is answered with a state.
func (s cleanRecord) endConnections(state client.State, word bool) {
	s.calls[0].entrances = true
	seal := &s.calls[2]
	seal.word, seal.flows, seal.answer.Flows, seal.answer.State, seal.answer.Reason = word, 0, 0, state, "a reason"
}

func (s cleanRecord) withhold(at moment, why string) {
	s.addAnswer(at, lookUp, client.Coflow{State: client.Active, Service: client.Withheld, ServiceInDoubt: why})
}

func (s cleanRecord) fail(k key, v verb, err error) {
	s.calls = append(s.calls, call{span: span{5 * second, 6 * second}, verb: v, coflow: k, err: err})
}

// Each case plants one violation, or one near miss, in a record that keeps every promise.
func TestEveryCheckFires(t *testing.T) {
	broken := errors.New("broken")
	active := client.Coflow{State: client.Active}
	for _, plant := range []struct {
		promise, complaint string // With no complaint, the edit stops just short of a violation.
		edit               func(cleanRecord)
	}{
		{"exactly_once", "wrong byte", func(s cleanRecord) { s.flow.garbled = true }},
		{"exactly_once", "more than was sent", func(s cleanRecord) { s.flow.written = s.flow.written[:10] }},
		{"exactly_once", "ended cleanly", func(s cleanRecord) { s.flow.size++ }},
		{"exactly_once", "told of success", func(s cleanRecord) { s.flow.sender.at = 69 * second }},
		{"exactly_once", "hung", func(s cleanRecord) { s.flow.receiver = end{at: 74 * second, err: broken, hung: true} }},
		{"exactly_once", "", func(s cleanRecord) { s.flow.sender.err = broken }},
		{"flows_resume", "for no reason", func(s cleanRecord) {
			s.flow.read = s.flow.read[:10]
			s.flow.receiver.err = broken
		}},
		{"complete_after_ack", "before flow 0", func(s cleanRecord) { s.flow.taken = 73 * second }},
		{"complete_after_ack", "before any seal", func(s cleanRecord) { s.calls[2].verb = lookUp }},
		{"complete_after_ack", "and active", func(s cleanRecord) { s.addAnswer(73*second, lookUp, active) }},
		{"complete_after_ack", "never ended", func(s cleanRecord) { s.calls[2].answer.State = client.Active }},
		{"complete_after_ack", "without a reason", func(s cleanRecord) { s.calls[2].answer.State = client.Failed }},
		{"complete_after_ack", "SealAndWait returned", func(s cleanRecord) { s.calls[1].waits = true }},
		{"complete_after_ack", "in attempt 1", func(s cleanRecord) { s.calls[2].attempts = map[client.FlowID]uint32{0: 1} }},
		{"complete_after_ack", "", func(s cleanRecord) { s.calls[2].attempts = map[client.FlowID]uint32{0: 1}; s.flow.id.Attempt = 2 }},
		{"complete_after_ack", "without its job's word", func(s cleanRecord) { s.endConnections(client.Complete, false) }},
		{"complete_after_ack", "", func(s cleanRecord) { s.endConnections(client.Complete, true) }},
		{"complete_after_ack", "before flow 0", func(s cleanRecord) { s.endConnections(client.Complete, true); s.flow.taken = 73 * second }},
		{"complete_after_ack", "not for want", func(s cleanRecord) { s.endConnections(client.Unverified, true) }},
		{"complete_after_ack", "", func(s cleanRecord) { s.endConnections(client.Unverified, false) }},
		{"complete_after_ack", "for streams", func(s cleanRecord) { s.endConnections(client.Unverified, false); s.calls[0].entrances = false }},
		{"flows_resume", "for no reason", func(s cleanRecord) { // The ending cuts it off.
			s.endConnections(client.Unverified, false)
			s.flow.read = s.flow.read[:10]
			s.flow.receiver.err = broken
		}},
		{"service_rollback", "", func(s cleanRecord) { s.withhold(failover+second/2, "h1 is unheard") }},
		{"service_rollback", "", func(s cleanRecord) { s.elections = []moment{30 * second}; s.withhold(30*second, "h1 is unheard") }},
		{"service_rollback", "with every host heard", func(s cleanRecord) { s.elections = []moment{26 * second}; s.withhold(30*second, "h1 is unheard") }},
		{"service_rollback", "with no reason", func(s cleanRecord) { s.withhold(failover+second/2, "") }},
		{"service_rollback", "with every host heard", func(s cleanRecord) { s.withhold(30*second, "h1 is unheard") }},
		{"service_rollback", "lost 1.1s", func(s cleanRecord) {
			s.withhold(failover+second/2, "h1 is unheard")
			s.calls[1].answer.Service = s.flow.read.at(failover - 1100*time.Millisecond)
		}},
		{"service_counts", "", func(s cleanRecord) {
			s.calls[2].word, s.calls[2].answer.ServiceIsLowerBound = true, true
			s.calls[2].answer.Service--
		}},
		{"service_counts", "delivered", func(s cleanRecord) { s.calls[2].word = true; s.calls[2].answer.Service-- }},
		{"service_counts", "delivered", func(s cleanRecord) { s.calls[2].answer.ServiceIsLowerBound = true; s.calls[2].answer.Service-- }},
		{"registration_durable", "no order", func(s cleanRecord) { s.fail(cleanCoflow, lookUp, client.ErrNotFound) }},
		{"registration_durable", "no order", func(s cleanRecord) { s.calls[1].answer.ID = 2 }},
		{"registration_durable", "no order", func(s cleanRecord) { s.addAnswer(73*second, lookUp, active) }},
		{"registration_durable", "no order", func(s cleanRecord) { s.calls[1].answer.State = client.Queued }},
		{"registration_durable", "no order", func(s cleanRecord) { s.addAnswer(5*second, cancel, client.Coflow{State: client.Cancelled}) }},
		{"registration_durable", "are both", func(s cleanRecord) { s.calls[0].coflow.name = "other" }},
		{"registration_durable", "", func(s cleanRecord) { s.fail(cleanCoflow, cancel, context.DeadlineExceeded) }},
		{"service_rollback", "lost 1.1s", func(s cleanRecord) { s.calls[1].answer.Service = s.flow.read.at(failover - 1100*time.Millisecond) }},
		{"service_counts", "fell", func(s cleanRecord) { s.addAnswer(30*second, lookUp, active) }},
		{"service_counts", "sent", func(s cleanRecord) { s.calls[1].answer.Service = s.flow.size }},
		{"service_counts", "delivered", func(s cleanRecord) { s.calls[2].answer.Service-- }},
		{"service_counts", "delivered", func(s cleanRecord) { s.calls[2].answer.Service--; s.flow.sender.err = broken }},
		{"service_counts", "changed its exact count", func(s cleanRecord) {
			s.addAnswer(73*second, lookUp, client.Coflow{State: client.Complete, Service: s.flow.size + 1})
		}},
		{"port_capacity", "in the 100ms", func(s cleanRecord) { s.pace(span{second, second + period}, 1.06) }},
		{"port_capacity", "", func(s cleanRecord) { s.pace(span{second, 15 * second}, 1.04) }},
		{"floor", "flow 0.0", func(s cleanRecord) { s.pace(span{outage + 3*second, outage + 4*second}, 0.23) }},
		{"floor", "gress}", func(s cleanRecord) { s.flows = append(s.flows, s.flow, s.flow, s.flow) }},
		{"floor", "", func(s cleanRecord) { s.pace(span{outage, outage + 2*second}, 1) }},
		{"progress", "got nothing", func(s cleanRecord) { s.pace(span{outage, outage + second + tick}, 0) }},
		{"progress", "", func(s cleanRecord) { s.pace(span{outage, outage + second - tick}, 0) }},
		{"progress", "", func(s cleanRecord) { s.pace(span{outage, outage + 10*second}, 0); s.faults[1].effects = stopsData }},
		{"progress", "got nothing", func(s cleanRecord) { s.slow("h1", 70*second); s.pace(span{outage, outage + 2*second}, 0) }},
		{"tenant_share", "fell short", func(s cleanRecord) { s.pace(span{0, 70 * second}, 0.098) }},
		{"tenant_share", "fell short", func(s cleanRecord) { s.slow("h2", 70*second) }},
		{"tenant_share", "fell short", func(s cleanRecord) { s.slow("h1", 30*second) }},
		{"tenant_share", "", func(s cleanRecord) { s.slow("h1", 70*second) }},
		{"tenant_share", "", func(s cleanRecord) { s.pace(span{0, 70 * second}, 0.099) }},
		{"no_silent_drop", "no answer", func(s cleanRecord) { s.fail(cleanCoflow, register, context.Canceled) }},
		{"no_silent_drop", "within its limits", func(s cleanRecord) {
			s.fail(cleanCoflow, register, &client.Refusal{Reason: "full", RetryAfter: second})
		}},
		{"no_silent_drop", "refused with", func(s cleanRecord) { s.fail(key{flooder, "x"}, register, &client.Refusal{}) }},
		{"no_silent_drop", "neither admitted", func(s cleanRecord) { s.calls = s.calls[:1]; s.calls[0].answer.State = client.Queued }},
	} {
		s := newCleanRecord()
		plant.edit(s)
		found := strings.Join(checkOf(plant.promise)(s.record).violations, "\n")
		if !strings.Contains(found, plant.complaint) || plant.complaint == "" && found != "" {
			t.Errorf("%s: want the complaint %q, got %q", plant.promise, plant.complaint, found)
		}
	}
	for _, p := range checks {
		if v := p.check(newCleanRecord().record); v.checked == 0 || len(v.violations) > 0 {
			t.Errorf("%s, with nothing planted: %+v", p.promise, v)
		}
	}
}

func checkOf(promise string) func(*record) verdict {
	for _, p := range checks {
		if p.promise == promise {
			return p.check
		}
	}
	return nil
}
