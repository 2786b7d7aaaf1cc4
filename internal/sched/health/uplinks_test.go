package health

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestWhatIsEvidenceOfUplinks(t *testing.T) {
	type delays struct{ in, out time.Duration }
	for _, test := range []struct {
		name       string
		peers      []delays
		lasts, own time.Duration
		want       bool
	}{
		{"two peers are late, and one is prompt", []delays{{in: 5 * ms}, {in: 5 * ms}, {}}, 50 * ms, 0, true},
		{"one hiccup", []delays{{in: 15 * ms}, {in: 15 * ms}, {}}, 20 * ms, 0, false},
		{"one late peer", []delays{{in: 5 * ms}, {}, {}}, 50 * ms, 0, false},
		{"this host is slow", []delays{{in: 5 * ms}, {in: 5 * ms}, {in: 5 * ms}}, 50 * ms, 0, false},
		{"two peers are slow", []delays{{5 * ms, 5 * ms}, {5 * ms, 5 * ms}, {}}, 50 * ms, 0, false},
		{"this host's port is full", []delays{{in: 5 * ms}, {in: 5 * ms}, {}}, 50 * ms, ms, false},
	} {
		var u Uplinks
		peers := make([]Peer, len(test.peers))
		now := time.Second
		for i := 0; now < time.Second+test.lasts; i, now = (i+1)%len(peers), now+ms {
			peers[i].queued, peers[i].back = test.peers[i].in, wayBack{test.peers[i].out, now}
			u.Hear(now, &peers[i], test.own, 0)
		}
		if got := u.AreEvident(now, coflow.Ingress); got != test.want || u.AreEvident(now+uplinksMemory, coflow.Ingress) {
			t.Errorf("%s: the verdict is %t, and must be %t for a while", test.name, got, test.want)
		}
	}
}
