package client

import (
	"bytes"
	"net"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// A server takes TLS's closing message, close_notify, for a clean end. tls.Conn.CloseWrite writes it to say that the stream is
// whole, but tls.Conn.Close writes it whether or not the job has failed. The two make the same calls with the same bytes, so only
// the caller tells them apart.

// A tlsClosing is the method of a tls.Conn that writes the closing message.
type tlsClosing string

const (
	notClosing    tlsClosing = ""
	tlsClose      tlsClosing = "Close"
	tlsCloseWrite tlsClosing = "CloseWrite"
)

// closingMethod returns the method for which p is being written, if p is the closing message.
func closingMethod(p []byte) tlsClosing {
	if !mayBeAlert(p) {
		return notClosing
	}
	var callers [64]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		_, name, _ := strings.Cut(frame.Function, "tls.(*Conn).")
		if method := tlsClosing(name); method == tlsClose || method == tlsCloseWrite {
			return method
		}
	}
	return notClosing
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

// closeTLS treats the closing message as the Conn's own method of that name treats TCP's end.
func (c *Conn) closeTLS(method tlsClosing, alert []byte) (int, error) {
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	c.locked(func() { c.underTLS = true })
	if method == tlsClose {
		c.locked(func() { c.alert = bytes.Clone(alert) })
		return len(alert), nil
	}
	if err := c.declareWhole(); err != nil {
		return 0, err
	}
	n, err := c.TCPConn.Write(alert)
	if err != nil {
		c.locked(func() { c.stream = cutShort })
	}
	return n, err
}

func (c *Conn) dropAlert() { c.locked(func() { c.alert = nil }) }

// sendAlert writes the closing message, if one is kept back. Nobody would read it if the server has answered and hung up.
func (c *Conn) sendAlert(d descriptor) error {
	c.mu.Lock()
	alert, answered := c.alert, c.answer != unanswered
	c.mu.Unlock()
	if alert == nil || answered && hasHungUp(d) {
		return nil
	}
	_ = d.SetWriteDeadline(time.Time{}) // After its alert, TLS sets the deadline to the past.
	_, err := d.Write(alert)
	return err
}

// hasHungUp discards a trailer that has arrived, and reports whether the server's end is behind it.
func hasHungUp(d descriptor) (ended bool) {
	control(d, func(fd int) {
		trailer := make([]byte, maxTrailer)
		_, _ = syscall.Read(fd, trailer)
		n, _ := syscall.Read(fd, trailer)
		ended = n == 0
	})
	return ended
}
