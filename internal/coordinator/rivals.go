package coordinator

import (
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A tenant may have more tokens in use than room for quotas. The quotas then go to those that were used last: the leader
// tells the holders of the latest token that has got none, and they yield to it. See package home.

// rivalLasts spans the pause between an account's questions.
const rivalLasts = 2 * time.Second

type rivals struct {
	mu       sync.Mutex
	byTenant map[coflow.Tenant]rival
}

type rival struct{ usedAt, askedAt coflow.Time }

// note takes a request that has found no room, and reports whether the holders have yet to hear of one as recent.
func (r *rivals) note(now coflow.Time, tenant coflow.Tenant, unused time.Duration) (isNews bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, known := r.byTenant[tenant]
	if known && now-last.askedAt < rivalLasts && now-unused < last.usedAt+time.Second {
		return false
	}
	if r.byTenant == nil {
		r.byTenant = map[coflow.Tenant]rival{}
	}
	r.byTenant[tenant] = rival{now - unused, now}
	return true
}

// unused returns for how long the tenant's rival has been, or nil if it has none.
func (r *rivals) unused(now coflow.Time, tenant coflow.Tenant) *durationpb.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last, known := r.byTenant[tenant]; known && now-last.askedAt < rivalLasts {
		return durationpb.New(now - last.usedAt)
	}
	return nil
}
