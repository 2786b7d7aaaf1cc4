// Package compattest pins formats, so that no change breaks the messages or files of earlier builds by accident.
//
// A format's file in testdata/formats holds samples. Each sample is the bytes that some build encoded, and the values
// that those bytes stood for. Every later build must decode the same values. Samples are only ever added, by
//
//	go test ./PACKAGE -run Pinned -pin
package compattest

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// This spares writing samples by hand. It is off because it writes to the source tree. Turn it on after adding a field. No gain
// was measured. See journal/decisions/upgrades.md.
var pin = flag.Bool("pin", false, "add a sample of each format that has new fields to testdata/formats")

const advice = `see "Changing a format" in CONTRIBUTING.md`

// A sample is one encoded value.
type sample struct {
	Encoded []byte
	Fields  fields
}

// Pin checks that decode reads every sample of the named format as before, and that encode loses nothing of one.
// The example should have every field set. If it has more fields than any sample, a new sample is due.
// The dropped fields are those that old samples have, and that no longer mean anything. Each is given by a part of its path.
func Pin[T any](t *testing.T, name string, example T, encode func(T) []byte, decode func([]byte) (T, error), dropped ...string) {
	t.Run(name, func(t *testing.T) {
		path := filepath.Join("testdata", "formats", name+".json")
		samples, err := readSamples(path)
		if err != nil {
			t.Fatal(err)
		}
		pinned := slices.Clone(samples)
		for i := range samples {
			samples[i].Fields = maps.Clone(samples[i].Fields)
			maps.DeleteFunc(samples[i].Fields, func(path, _ string) bool {
				return slices.ContainsFunc(dropped, func(part string) bool { return strings.Contains(path, part) })
			})
		}
		newest := sample{encode(example), fieldsOf(example)}
		covered := slices.ContainsFunc(samples, func(s sample) bool { return len(s.Fields) >= len(newest.Fields) })
		if !covered {
			samples = append(samples, newest)
		}
		for i, s := range samples {
			if err := check(s, encode, decode); err != nil {
				t.Fatalf("the format has changed since sample %d of %s; %s:\n%v", i+1, path, advice, err)
			}
		}
		if covered {
			return
		}
		if !*pin {
			t.Fatalf("%s lacks some fields: run this test with -pin, and %s", path, advice)
		}
		if err := writeSamples(path, append(pinned, newest)); err != nil {
			t.Fatal(err)
		}
	})
}

// check decodes a sample, and also what this build encodes of the same values.
func check[T any](s sample, encode func(T) []byte, decode func([]byte) (T, error)) error {
	value, err := decode(s.Encoded)
	if err != nil {
		return err
	}
	again, err := decode(encode(value))
	if err != nil {
		return err
	}
	return errors.Join(s.Fields.compare(fieldsOf(value)), fieldsOf(value).compare(fieldsOf(again)))
}

// compare reports the pinned values that were decoded wrongly or not at all. A value may turn up under a new name, since
// a rename does no harm to a format that does not use Go's names.
func (pinned fields) compare(decoded fields) error {
	renamed := map[string]int{}
	for name, value := range decoded {
		if _, known := pinned[name]; !known {
			renamed[value]++
		}
	}
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(pinned)) {
		value, present := decoded[name]
		switch {
		case present && value != pinned[name]:
			problems = append(problems, fmt.Errorf("%s was %s, and is now %s", name, pinned[name], value))
		case !present && renamed[pinned[name]] > 0:
			renamed[pinned[name]]--
		case !present:
			problems = append(problems, fmt.Errorf("%s is lost", name))
		}
	}
	return errors.Join(problems...)
}

func readSamples(path string) (samples []sample, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, &samples)
	return samples, err
}

func writeSamples(path string, samples []sample) error {
	text, err := json.MarshalIndent(samples, "", "\t")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// PinJSON pins a type that package json encodes.
func PinJSON[T any](t *testing.T, name string, example T, dropped ...string) {
	encode := func(value T) []byte {
		text, err := json.Marshal(value)
		if err != nil {
			t.Error(err)
		}
		return text
	}
	Pin(t, name, example, encode, func(text []byte) (value T, err error) {
		err = json.Unmarshal(text, &value)
		return value, err
	}, dropped...)
}

// PinGob pins a type that package gob encodes.
func PinGob[T any](t *testing.T, name string, example T) {
	encode := func(value T) []byte {
		var encoded bytes.Buffer
		if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
			t.Error(err)
		}
		return encoded.Bytes()
	}
	Pin(t, name, example, encode, func(encoded []byte) (value T, err error) {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value)
		return value, err
	})
}

// PinNumbers checks that some constants count up by one from a first number. A new constant must come after the others.
func PinNumbers[T ~uint8](t *testing.T, first T, constants ...T) {
	t.Helper()
	for i, constant := range constants {
		if want := first + T(i); constant != want {
			t.Errorf("the %T that was number %d is now number %d; %s", constant, want, constant, advice)
		}
	}
}
