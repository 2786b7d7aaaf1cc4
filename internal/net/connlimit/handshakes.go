package connlimit

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"time"
)

// A handshake costs its server half a millisecond, and costs a stranger who replays its first message nothing. A thousand
// of them that are ready to run keep a node from its flows or its heartbeats for half a second. So each handshake takes
// a turn, which lasts for turnLength unless its client proves to be a node.
const (
	turnLength = 128 * time.Millisecond
	maxThreads = 8
)

// Handshakes bounds the processor time that strangers can make a port spend on TLS.
type Handshakes struct{ turns chan struct{} }

// NewHandshakes allows so many unproven handshakes a second for each of the process's threads, up to eight.
func NewHandshakes(perSecond int) *Handshakes {
	turns := perSecond * min(runtime.GOMAXPROCS(0), maxThreads) * int(turnLength.Milliseconds()) / 1000
	return &Handshakes{make(chan struct{}, turns)}
}

// Pace makes a server wait for a turn before it answers a client's hello, so a silent connection takes none. Unless took
// is nil, it is given a function that ends the turn early.
func (h *Handshakes) Pace(server *tls.Config, took func(end func())) *tls.Config {
	paced := server.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		h.turns <- struct{}{} // The wait is short, since a Limiter bounds the queue.
		end := sync.OnceFunc(func() { <-h.turns })
		time.AfterFunc(turnLength, end)
		if took != nil {
			took(end)
		}
		if server.GetConfigForClient == nil {
			return nil, nil
		}
		return server.GetConfigForClient(hello)
	}
	return paced
}

// Listener leaves new connections in the kernel's backlog while handshakes wait. If they were accepted, they would push
// those out of the Limiter.
func (h *Handshakes) Listener(l net.Listener) net.Listener { return pacedListener{l, h} }

type pacedListener struct {
	net.Listener
	*Handshakes
}

func (l pacedListener) Accept() (net.Conn, error) {
	l.turns <- struct{}{}
	<-l.turns
	return l.Listener.Accept()
}
