package client

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"time"
)

// A server takes TLS's closing message, close_notify, for a clean end. tls.Conn.CloseWrite writes it to say that the stream is
// whole, but tls.Conn.Close writes it whether or not the job has failed. The two make the same calls with the same bytes, so only
// the caller tells them apart.

const (
	tlsClose      = "tls.(*Conn).Close"
	tlsCloseWrite = "tls.(*Conn).CloseWrite"
	tlsHandshake  = "tls.(*Conn).HandshakeContext"
)

// calledBy returns the nearest caller whose name ends in one of these, or "".
func calledBy(names ...string) string {
	var callers [64]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		for _, name := range names {
			if strings.HasSuffix(frame.Function, name) {
				return name
			}
		}
	}
	return ""
}

// closingMethod returns the method for which p is being written, if p is the closing message.
func closingMethod(p []byte) string {
	if !mayBeAlert(p) {
		return ""
	}
	return calledBy(tlsClose, tlsCloseWrite)
}

func isHandshake(p []byte) bool {
	return bytes.HasPrefix(p, []byte{22, 3}) && calledBy(tlsHandshake) != ""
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
func (c *Conn) closeTLS(method string, alert []byte) (int, error) {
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
	if c.readTheEnd.Load() { // Only then is the far agent's answer worth a wait.
		return c.writeAlertUnlessClosed(alert)
	}
	return c.writeAlert(alert)
}

// sendKeptAlert is for a wrapper below TLS whose Close calls CloseWrite.
func (c *Conn) sendKeptAlert() (err error) {
	var alert []byte
	c.locked(func() { alert, c.alert = c.alert, nil })
	if alert != nil {
		_, err = c.writeAlertUnlessClosed(alert)
	}
	return err
}

// writeAlertUnlessClosed spares a server that has answered and closed, whose kernel would reset the connection.
func (c *Conn) writeAlertUnlessClosed(alert []byte) (int, error) {
	var answered bool
	c.locked(func() { answered = c.answered })
	if answered && c.awaitServersClose(func(serverView, error) bool { return true }) {
		return len(alert), nil
	}
	_ = c.SetWriteDeadline(time.Now().Add(5 * time.Second)) // TLS gives its alert as long, and that time may be over.
	return c.writeAlert(alert)
}

func (c *Conn) writeAlert(alert []byte) (int, error) {
	n, err := c.TCPConn.Write(alert)
	if err != nil {
		c.locked(func() { c.stream = cutShort })
	}
	return n, err
}

// hangUpPatience is how long a server that has answered may take to hang up, before it is sent the closing message. If the
// two cross, the connection counts as broken.
const hangUpPatience = 250 * time.Millisecond

// sendAlert writes the closing message, if one is kept back. Nobody would read it if the server has answered and hung up,
// and HTTP has no need of it.
func (c *Conn) sendAlert(d descriptor, closedAt time.Time) error {
	c.mu.Lock()
	alert, answered, needless := c.alert, c.answered, c.leftByHTTP || c.serverClosed.Load()
	c.mu.Unlock()
	if alert == nil || needless {
		return nil
	}
	if answered {
		_ = d.SetReadDeadline(time.Now().Add(max(hangUpPatience-time.Since(closedAt), hangUpPatience/5)))
		if err := c.discard(d, unbounded); err == io.EOF {
			return nil
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	_ = d.SetWriteDeadline(time.Time{}) // After its alert, TLS sets the deadline to the past.
	_, err := d.Write(alert)
	return err
}
