package tunnel

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel/waiters"
)

// viewOf looks at a server's socket. One that is not found counts as closed only if the caller knows that it is not merely hidden.
func viewOf(server, client netip.AddrPort, device uint32, closedIfMissing bool) (ServerView, error) {
	found, err := lookUp(server, client, device)
	if err == errHidden && !closedIfMissing {
		found, err = lookUp(server, client, interfaceWith(server.Addr()))
	}
	if err == errHidden && closedIfMissing {
		return ServerView{Closed: true}, nil
	} else if err != nil {
		return ServerView{}, errServerHidden
	}
	view := found.view()
	view.Idle = view.Idle && !(found.mayBeAtWork() && waiters.None(server, client))
	return view, nil
}

// mayBeAtWork has a limit in time, since a server may also wait for an end by trying a read now and then.
func (s socketState) mayBeAtWork() bool {
	return s.State == unix.BPF_TCP_ESTABLISHED && time.Duration(s.info.Last_data_recv)*time.Millisecond < longSilence
}

func (s socketState) view() ServerView {
	ownerless := s.Inode == 0 // So is a socket before it is accepted, and once it is closed.
	switch s.State {
	case unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_FIN_WAIT2, unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK, unix.BPF_TCP_TIME_WAIT:
		if ownerless {
			return ServerView{Closed: true}
		}
	case unix.BPF_TCP_CLOSE_WAIT:
		s.Unread = max(s.Unread, 1) - 1 // The FIN counts as a byte, which a server at work need not have read.
	}
	if s.info == nil {
		return ServerView{}
	}
	sinceReceived := time.Duration(s.info.Last_data_recv) * time.Millisecond
	silence := min(sinceReceived, time.Duration(s.info.Last_data_sent)*time.Millisecond)
	untouched := ownerless || s.Unread > 0 && s.info.Bytes_received <= uint64(s.Unread)+maxHandshake
	return ServerView{
		Idle:     !ownerless && s.Unread == 0 && sinceReceived >= shortSilence,
		Ignoring: untouched && silence >= shortSilence || silence >= longSilence,
	}
}
