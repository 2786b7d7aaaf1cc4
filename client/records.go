package client

// A block cannot read TLS, but each record's header is in clear. It shows whether the record is a step of the handshake, and
// whether it may be an alert, such as the closing message. That spares a sound job a failure, and never earns the receivers'
// word: a padded alert looks like data.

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
