package client

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// alertDelay is how long an alert waits for the Close that would show it to be tls.Conn.Close's.
const alertDelay = 100 * time.Millisecond

// maxTLSTrailer bounds what a TLS server sends that is no answer: session tickets, and its own closing message.
const maxTLSTrailer = 16 << 10

// A heldAlert is TLS's closing message, close_notify, while it is kept back together with TCP's end. tls.Conn.Close writes
// it whether or not the job has failed, and a server takes it for a clean end.
type heldAlert struct {
	held atomic.Bool
	mu   sync.Mutex
	rest []byte
}

// mayBeAlert reports whether p looks like a TLS record that holds an alert. In TLS 1.3, two bytes of data look the same.
func mayBeAlert(p []byte) bool {
	const header = 5
	if len(p) <= header || p[1] != 3 || p[3] != 0 || int(p[4]) != len(p)-header {
		return false
	}
	const alert, data, sealedAlert = 21, 23, 19
	return p[0] == alert || p[0] == data && p[4] == sealedAlert
}

func (a *heldAlert) hold(p []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.rest = append(a.rest, p...)
	a.held.Store(true)
}

// send writes the alert, if one is held.
func (a *heldAlert) send(to descriptor) error {
	if !a.held.Load() {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for tries := 0; len(a.rest) > 0; tries++ {
		n, err := to.Write(a.rest)
		a.rest = a.rest[n:]
		if tries == 0 && errors.Is(err, os.ErrDeadlineExceeded) { // After its alert, TLS sets the deadline to the past.
			err = to.SetWriteDeadline(time.Time{})
		}
		if err != nil {
			return err
		}
	}
	a.held.Store(false)
	return nil
}
