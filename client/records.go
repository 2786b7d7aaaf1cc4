package client

// A block cannot read TLS, but each record's header is in clear. It shows whether the record is a step of the handshake, and
// whether it may be an alert, such as the closing message.

const recordHeader = 5

// isHandshake reports whether p begins as the records do with which a client of TLS shakes hands.
func isHandshake(p []byte) bool {
	const changeCipher, handshake = 20, 22
	return len(p) > 1 && (p[0] == changeCipher || p[0] == handshake) && p[1] == 3
}

// mayBeAlert reports whether p looks like one record that holds an alert.
func mayBeAlert(p []byte) bool {
	return len(p) > recordHeader && p[1] == 3 && bodySize(p) == len(p)-recordHeader && mayHeadAlert(p)
}

// mayHeadAlert takes a header. In TLS 1.3, that of two bytes of data looks the same.
func mayHeadAlert(header []byte) bool {
	const alert, data, sealedAlert = 21, 23, 19
	return header[3] == 0 && (header[0] == alert || header[0] == data && header[4] == sealedAlert)
}

func bodySize(header []byte) int { return int(header[3])<<8 | int(header[4]) }

// A recordScanner follows a stream of records from its first byte.
type recordScanner struct {
	header [recordHeader]byte
	filled int // So much of the next header has passed.
	body   int // So much of the last record is yet to pass.
}

// passesAlert takes the stream's next bytes, and reports whether they complete the header of what may be an alert.
func (s *recordScanner) passesAlert(p []byte) (found bool) {
	for len(p) > s.body {
		n := copy(s.header[s.filled:], p[s.body:])
		p, s.body, s.filled = p[s.body+n:], 0, s.filled+n
		if s.filled == recordHeader {
			found = found || mayHeadAlert(s.header[:])
			s.body, s.filled = bodySize(s.header[:]), 0
		}
	}
	s.body -= len(p)
	return found
}
