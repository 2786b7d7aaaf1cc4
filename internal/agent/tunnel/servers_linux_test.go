package tunnel

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWhatASocketShowsOfItsServer(t *testing.T) {
	const open, halfClosed, hasTheEnd = unix.BPF_TCP_ESTABLISHED, unix.BPF_TCP_FIN_WAIT2, unix.BPF_TCP_CLOSE_WAIT
	for name, c := range map[string]struct {
		state         uint8
		inode, unread uint32
		received      uint64
		silence       time.Duration
		want          ServerView
	}{
		"it has closed":               {halfClosed, 0, 0, 9, 0, ServerView{Closed: true}},
		"it has half-closed":          {halfClosed, 1, 0, 9, time.Minute, ServerView{Idle: true}},
		"it is about to accept":       {open, 0, 0, 0, time.Second, ServerView{}},
		"it does not accept":          {open, 0, 0, 0, time.Minute, ServerView{Ignoring: true}},
		"it does not read":            {open, 1, 9, 2000, time.Minute, ServerView{Ignoring: true}},
		"it rests in a long upload":   {open, 1, 9, 1 << 20, time.Minute, ServerView{}},
		"it is slow to answer":        {hasTheEnd, 1, 1, 9, time.Minute, ServerView{Idle: true}},
		"it has queued what it reads": {open, 1, 0, 9, 5 * time.Minute, ServerView{Idle: true, Ignoring: true}},
	} {
		ms := uint32(c.silence.Milliseconds())
		s := socketState{info: &unix.TCPInfo{Bytes_received: c.received, Last_data_recv: ms, Last_data_sent: ms}}
		s.State, s.Inode, s.Unread = c.state, c.inode, c.unread
		if got := s.view(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
