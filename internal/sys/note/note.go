// Package note encodes the small files in which a node leaves a few facts for its successor. They are JSON, so that an
// operator can read them. A note grows by new fields, which older builds skip. Any other change needs a new version.
//
// The reasons are in journal/decisions/dividing-the-agent.md.
package note

import (
	"encoding/json"
	"fmt"
)

// Version 1 was a sentence of English, which each note's owner still reads if Decode fails.
const version = 2

type envelope[T any] struct {
	Version int `json:"version"`
	Facts   T   `json:"facts"`
}

// Encode returns a file's text. The facts are a struct of plain data, whose tags fix the fields' names.
func Encode[T any](facts T) []byte {
	text, _ := json.Marshal(envelope[T]{version, facts}) // Plain data cannot fail to encode.
	return append(text, '\n')
}

// Decode is the inverse of Encode. With an error, the facts are zero.
func Decode[T any](text []byte) (facts T, _ error) {
	var e envelope[T]
	if err := json.Unmarshal(text, &e); err != nil {
		return facts, err
	}
	if e.Version != version {
		return facts, fmt.Errorf("the note has version %d, and this build reads version %d", e.Version, version)
	}
	return e.Facts, nil
}
