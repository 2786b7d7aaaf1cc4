package registry

import (
	"bytes"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// This file is part of an imagined next release; see releases_test.go. In its protocol, the header of every log entry
// and snapshot is followed by bytes that are not valid protobuf.
var extension = []byte{0xff, 0xff, 0xff, 0xff}

func appendHeader(dst []byte, protocol compat.Protocol) []byte {
	dst = appendOldHeader(dst, protocol)
	if protocol >= compat.Next {
		dst = append(dst, extension...)
	}
	return dst
}

func cutHeader(data []byte) ([]byte, error) {
	body, err := cutOldHeader(data)
	if err != nil || WrittenIn(data) < compat.Next {
		return body, err
	}
	body, found := bytes.CutPrefix(body, extension)
	if !found {
		return nil, errMalformed
	}
	return body, nil
}
