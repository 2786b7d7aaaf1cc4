package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Members copy each other's records over the HTTP side of their port, so a large parcel is never in the way of Raft's own connections.

const (
	pullPath = "/members/history"
	// A member asks the leader, and one other, once in pullPeriod. While it gets full parcels it asks once in catchUpPeriod, which
	// makes 10,000 records a second.
	pullPeriod, catchUpPeriod = time.Second, 200 * time.Millisecond
	pullTimeout               = 5 * time.Second
	maxParcelBytes            = 16 << 20
)

func (c *Coordinator) openRecords() *history.Store {
	kept := c.node.History
	return history.Open(history.Config{
		Dir: cmp.Or(kept.Dir, filepath.Join(c.node.Paths.Data, "history")), KeepFor: time.Duration(kept.KeepFor),
		MaxBytes: coflow.Bytes(kept.MaxMegabytes) * coflow.MB, Log: c.log, Now: wallTime, BeforeDisk: c.options.BeforeHistory,
	})
}

// Records returns the figures of this member's history.
func (c *Coordinator) Records() history.Stats { return c.records.Stats() }

// pullFromLeader has a goroutine of its own, so that no dead member delays the newest records.
func (c *Coordinator) pullFromLeader() {
	for clock.Pause(c.ctx, pullPeriod) {
		if leader, _ := c.replica.Leader(); leader.Name != "" && leader.Name != c.node.Self.Name {
			c.pullAll(leader)
		}
	}
}

func (c *Coordinator) pullFromFollowers() {
	for turn := 0; clock.Pause(c.ctx, pullPeriod); turn++ {
		leader, _ := c.replica.Leader()
		var others []replica.Member
		for _, m := range c.replica.Roster() {
			if m.Name != c.node.Self.Name && m.Name != leader.Name {
				others = append(others, m)
			}
		}
		if len(others) > 0 {
			c.pullAll(others[turn%len(others)])
		}
	}
}

// copies has the last two times at which each other member had nothing more to give, the later first.
type copies struct {
	mu sync.Mutex
	at map[string][2]coflow.Time
}

func (c *copies) note(member string, at coflow.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.at == nil {
		c.at = map[string][2]coflow.Time{}
	}
	c.at[member] = [2]coflow.Time{at, c.at[member][0]}
}

// copiedAt goes by the earlier time, since a leader that wakes from a pause may answer once before it writes its last records.
func (c *Coordinator) copiedAt() coflow.Time {
	members, at := c.replica.Roster(), coflow.Never
	c.copies.mu.Lock()
	defer c.copies.mu.Unlock()
	for _, m := range members {
		if m.Name != c.node.Self.Name {
			at = min(at, c.copies.at[m.Name][1])
		}
	}
	return at
}

// pullAll takes what a member has and this one lacks. A failure needs no word: the records are then a gap, and are asked for again.
func (c *Coordinator) pullAll(from replica.Member) {
	for {
		wanted := c.records.Wanted()
		if wanted == nil {
			return
		}
		began := wallTime()
		parcel, err := c.pull(from, wanted)
		if err != nil {
			return
		}
		if parcel.Span != nil {
			c.records.Offer(parcel)
		}
		if !parcel.More {
			c.copies.note(from.Name, began)
			return
		}
		if !clock.Pause(c.ctx, catchUpPeriod*time.Duration(1+len(parcel.Records))/history.MaxParcel) {
			return
		}
	}
}

func (c *Coordinator) pull(from replica.Member, wanted *history.Pull) (*history.Parcel, error) {
	ctx, cancel := context.WithTimeout(c.ctx, pullTimeout)
	defer cancel()
	body, _ := proto.Marshal(wanted) // It has only numbers.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+from.Address+pullPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	answer, err := c.strangers.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if body, err = io.ReadAll(http.MaxBytesReader(nil, answer.Body, maxParcelBytes)); err != nil || answer.StatusCode != http.StatusOK {
		return nil, errors.Join(err, fmt.Errorf("%s has answered %s", from.Name, answer.Status))
	}
	parcel := new(history.Parcel)
	return parcel, proto.Unmarshal(body, parcel)
}

// servePull answers only other members' own calls. None passes this path on for a client.
func (a *apiServer) servePull(w http.ResponseWriter, r *http.Request) {
	if !forwarded(r) || r.Header.Get(forwardedFor) != "" {
		http.NotFound(w, r)
		return
	}
	wanted := new(history.Pull)
	body, err := io.ReadAll(r.Body)
	if err = errors.Join(err, proto.Unmarshal(body, wanted)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	parcel, err := a.records.Give(r.Context(), wanted)
	if err == nil {
		body, err = proto.Marshal(parcel)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write(body) // The member may be gone.
}
