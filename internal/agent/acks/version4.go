package acks

import (
	"bytes"
	"encoding/gob"
)

// In version 4 a record had either watermarks, if its length had this bit, or else a list of host.SavedAcks in gob's encoding.
// Gob goes by the names of fields, and a pinned sample fails if one of those changes.
const version4Marks = 1 << 31

func parseVersion4(length uint32, body []byte) (c Contents, err error) {
	if length&version4Marks != 0 {
		return Contents{Marks: parseMarks(nil, body)}, nil
	}
	err = gob.NewDecoder(bytes.NewReader(body)).Decode(&c.Acks)
	return c, err
}
