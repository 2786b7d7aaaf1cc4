package client

import (
	"bytes"
	"net"
	"runtime"
	"strings"
	"time"
)

// TLS has a clean end of its own, which tls.Conn.Close writes whether or not the job has failed. A Conn keeps that message
// back together with TCP's end. The message is encrypted, so only the call stack tells it from data.

// isClosingTLS reports whether its caller has been given p by tls.Conn.Close. HTTP's closing messages do not count,
// since its requests mark their own ends.
func isClosingTLS(p []byte) (closing bool) {
	alert, data := []byte{21, 3}, []byte{23, 3} // how records begin; TLS 1.3 disguises its alerts as data
	if len(p) > maxFarewell || !bytes.HasPrefix(p, alert) && !bytes.HasPrefix(p, data) {
		return false
	}
	var callers [24]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		frame, more := frames.Next()
		if closing {
			return !strings.Contains(frame.Function, "net/http")
		}
		closing = frame.Function == "crypto/tls.(*Conn).Close"
		if !more {
			return closing
		}
	}
}

// sendFarewell writes TLS's closing message, if that has been kept back.
func (c *Conn) sendFarewell(through net.Conn) {
	if farewell := c.farewell.Swap(nil); farewell != nil {
		_ = through.SetWriteDeadline(time.Time{}) // TLS has set it to the past.
		_, _ = through.Write(*farewell)           // The agent tells what became of it.
	}
}
