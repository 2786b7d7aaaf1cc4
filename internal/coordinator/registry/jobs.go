package registry

import (
	"container/list"
	"fmt"
	"hash/crc64"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A job is what recurs, such as one stage of a nightly query, and each of its coflows is a run. The registry remembers what a
// job's last runs delivered, and expects the next to be like the smallest. So an erratic job gets too low a guess to matter,
// and one small run ends a guess that is too high. Package policy bounds what a guess can do.
//
// The reasons are in journal/decisions/what-a-job-sent-before.md.

// These must never change within a protocol, because members that disagreed on them would diverge.
const (
	// RunsKept is how many runs of a job are remembered. A guess takes runsNeeded.
	RunsKept, runsNeeded = 5, 3
	// MaxJobs is how many jobs of a tenant are remembered. The one that has not run for the longest time goes first.
	MaxJobs = 10_000
)

// A jobKey stands for a job's name. A collision can only confuse two jobs of one tenant.
type jobKey uint64

func keyOf(job string) jobKey {
	return jobKey(crc64.Checksum([]byte(job), crc64.MakeTable(crc64.ECMA)))
}

// A pastRuns is replaced and never changed, so snapshots share it.
type pastRuns struct {
	tenant coflow.Tenant
	job    jobKey
	bytes  []coflow.Bytes // oldest first
}

// A jobHistory holds one tenant's jobs.
type jobHistory struct {
	byKey map[jobKey]*list.Element
	byAge list.List // of *pastRuns, the latest last
}

func (h *jobHistory) runsOf(job jobKey) []coflow.Bytes {
	if e := h.byKey[job]; e != nil {
		return e.Value.(*pastRuns).bytes
	}
	return nil
}

// put replaces a job's runs. With none it forgets the job.
func (h *jobHistory) put(runs pastRuns) {
	h.forget(runs.job)
	if len(runs.bytes) == 0 {
		return
	}
	if h.byKey == nil {
		h.byKey = map[jobKey]*list.Element{}
	}
	runs.bytes = slices.Clone(runs.bytes[max(len(runs.bytes)-RunsKept, 0):])
	h.byKey[runs.job] = h.byAge.PushBack(&runs)
	if len(h.byKey) > MaxJobs {
		h.forget(h.byAge.Front().Value.(*pastRuns).job)
	}
}

func (h *jobHistory) forget(job jobKey) {
	if e := h.byKey[job]; e != nil {
		h.byAge.Remove(e)
		delete(h.byKey, job)
	}
}

func (h *jobHistory) appendTo(all []*pastRuns) []*pastRuns {
	for e := h.byAge.Front(); e != nil; e = e.Next() {
		all = append(all, e.Value.(*pastRuns))
	}
	return all
}

// expect returns what a job's next run is expected to deliver, or 0.
func (h *jobHistory) expect(job string) coflow.Bytes {
	if job == "" {
		return 0
	}
	if runs := h.runsOf(keyOf(job)); len(runs) >= runsNeeded {
		return slices.Min(runs)
	}
	return 0
}

// isWholeRun is false of a coflow that was cut short, or that continues another.
func (c *Coflow) isWholeRun() bool { return c.Job != "" && c.State.Finished() && c.Inherited == 0 }

// remember takes a coflow that has just ended.
func (h *jobHistory) remember(c *Coflow) {
	if c.isWholeRun() {
		job := keyOf(c.Job)
		h.put(pastRuns{c.Tenant, job, append(slices.Clip(h.runsOf(job)), c.Service)})
	}
}

// amend takes an ended coflow whose count is about to rise. Runs of the same size need not be told apart.
func (h *jobHistory) amend(c *Coflow, service coflow.Bytes) {
	if !c.isWholeRun() {
		return
	}
	job := keyOf(c.Job)
	runs := slices.Clone(h.runsOf(job))
	for i, bytes := range slices.Backward(runs) {
		if bytes == c.Service {
			runs[i] = service
			h.put(pastRuns{c.Tenant, job, runs})
			return
		}
	}
}

// JobRuns are the bytes that a job's runs have delivered, oldest first.
type JobRuns struct {
	Job   string
	Bytes []coflow.Bytes
}

// PutJobs replaces what is remembered of some of a tenant's jobs.
type PutJobs struct {
	Tenant coflow.Tenant
	Jobs   []JobRuns
}

// Validate says what is wrong with the command in any registry, if anything.
func (p PutJobs) Validate() error {
	for _, j := range p.Jobs {
		if err := validateJob(j.Job); err != nil {
			return err
		}
		if len(j.Bytes) > RunsKept || slices.ContainsFunc(j.Bytes, func(n coflow.Bytes) bool { return n < 0 }) {
			return fmt.Errorf("%w runs of job %q: give at most the last %d, none of them below 0 bytes", ErrInvalid, j.Job, RunsKept)
		}
	}
	return nil
}

func validateJob(job string) error {
	if !coflow.ValidName(job) {
		return fmt.Errorf("%w job: give 1 to %d bytes of printable text", ErrInvalid, MaxName)
	}
	return nil
}

func (p PutJobs) apply(r *Registry, _ coflow.Time) (Coflow, error) {
	a := r.tenants[p.Tenant]
	if a == nil {
		return Coflow{}, fmt.Errorf("%w: there is no tenant %d", ErrNotFound, p.Tenant)
	}
	if err := p.Validate(); err != nil {
		return Coflow{}, err
	}
	for _, j := range p.Jobs {
		a.jobs.put(pastRuns{p.Tenant, keyOf(j.Job), j.Bytes})
	}
	return Coflow{}, nil
}

func encodePutJobs(p PutJobs) *storev1.PutJobs {
	return &storev1.PutJobs{Tenant: uint32(p.Tenant), Jobs: each(p.Jobs, func(j JobRuns) *storev1.JobRuns {
		return &storev1.JobRuns{Job: j.Job, Bytes: convert[int64](j.Bytes)}
	})}
}

func decodePutJobs(p *storev1.PutJobs) PutJobs {
	return PutJobs{coflow.Tenant(p.GetTenant()), each(p.GetJobs(), func(j *storev1.JobRuns) JobRuns {
		return JobRuns{j.Job, convert[coflow.Bytes](j.Bytes)}
	})}
}

func encodePastRuns(p *pastRuns) *storev1.PastRuns {
	return &storev1.PastRuns{Tenant: uint32(p.tenant), Job: uint64(p.job), Bytes: convert[int64](p.bytes)}
}

func decodePastRuns(p *storev1.PastRuns) *pastRuns {
	return &pastRuns{coflow.Tenant(p.Tenant), jobKey(p.Job), convert[coflow.Bytes](p.Bytes)}
}
