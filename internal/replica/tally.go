package replica

import (
	"sync"
	"time"
)

// answer is the most that a follower has confirmed to its leader.
type answer struct {
	asked  time.Time // it still followed after this moment
	stored uint64    // it has the log on disk up to here
}

// tally holds the followers' answers in the latest term that this member has led.
type tally struct {
	mu      sync.Mutex
	term    uint64
	answers map[string]answer
	changed chan struct{} // made when someone waits
}

func (t *tally) add(term uint64, name string, a answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if term < t.term {
		return
	}
	if term > t.term {
		t.term, t.answers = term, map[string]answer{}
	}
	before := t.answers[name]
	if a.asked.Before(before.asked) {
		a.asked = before.asked
	}
	t.answers[name] = answer{a.asked, max(a.stored, before.stored)}
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// count returns how many voters' answers in term are good enough, and a channel that closes at the next answer.
func (t *tally) count(term uint64, voters []Member, enough func(answer) bool) (n int, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, v := range voters {
		if a, ok := t.answers[v.Name]; ok && term == t.term && enough(a) {
			n++
		}
	}
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return n, t.changed
}
