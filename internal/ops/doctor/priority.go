package doctor

import (
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// priority says whether the agent gets a core at once. The check of the local agent reports one that does not answer.
func (e *examination) priority() {
	if status, err := stream.StatusOf(stream.Unix(e.Client.Agent), callTimeout); err == nil {
		e.judgePriority(status.Status)
	}
}

func (e *examination) judgePriority(status priority.Status) {
	const check, risk = "priority", "its ports will stand idle while jobs keep all cores busy"
	switch {
	case status.RealTime:
		e.addFinding(check, OK, "the agent runs in real time whenever the cores are crowded, and has overdrawn its budget of processor time %d times", status.Demotions)
	case status.Refusal != "":
		e.addFinding(check, Warning, "%s, so %s: grant CAP_SYS_NICE or LimitRTPRIO=1, as the files in deploy/ do, and see that its cgroup has real-time runtime", status.Refusal, risk)
	default:
		e.addFinding(check, Skipped, "the agent does not run in real time, so %s: start it with --real-time, as the files in deploy/ do", risk)
	}
}
