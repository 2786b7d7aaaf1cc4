// Package results keeps the measurements behind the documents' figures. Each run is one line of JSON in a file under
// docs/results. tools/measure writes those files, and tools/docs turns them into tables.
package results

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Dir holds the files, relative to the repository's root.
const Dir = "docs/results"

// The kinds of run. Each kind has a file of its own.
const (
	Simulated = "simulated" // the production scheduler in virtual time
	Emulated  = "emulated"  // real processes, sockets and disks on one machine
	Real      = "real"      // separate machines
	Spark     = "spark"     // real Spark, emulated on one machine
	Ideal     = "ideal"     // a fluid model from an earlier experiment, which is not in this repository
)

// Kinds lists every kind.
var Kinds = []string{Simulated, Emulated, Real, Spark, Ideal}

// A Run is one measurement, trimmed to the figures that the documents use.
type Run struct {
	// Name says what was measured, such as "peak-400". Variant tells apart the runs that are compared under one name:
	// it is a policy, a transport, or "tcp" for no scheduler.
	Name    string `json:"name"`
	Variant string `json:"variant"`
	Seed    int    `json:"seed,omitempty"` // of the workload

	Kind     string  `json:"kind,omitempty"`
	Commit   string  `json:"commit,omitempty"`
	Hosts    int     `json:"hosts,omitempty"`
	Scale    float64 `json:"scale,omitempty"`
	Workload string  `json:"workload,omitempty"` // the command that writes the workload's file
	Command  string  `json:"command,omitempty"`
	Note     string  `json:"note,omitempty"` // about the machines, in a full sentence
	// Digest identifies the workload's file, so that runs are compared only if they played the same one.
	Digest string `json:"digest,omitempty"`

	Figures map[string]float64 `json:"figures"`
	Broken  []string           `json:"broken,omitempty"` // the promises that broke
	Void    []string           `json:"void,omitempty"`   // the promises that the run could not judge
	Failure string             `json:"failure,omitempty"`
}

func file(root, kind string) string { return filepath.Join(root, Dir, kind+".jsonl") }

// Decode reads runs until the input ends.
func Decode(r io.Reader) ([]Run, error) {
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	var runs []Run
	for {
		var run Run
		err := decoder.Decode(&run)
		if errors.Is(err, io.EOF) {
			return runs, nil
		}
		if err != nil {
			return nil, fmt.Errorf("run %d: %w", len(runs)+1, err)
		}
		runs = append(runs, run)
	}
}

// Encode writes each run on a line of its own.
func Encode(w io.Writer, runs ...Run) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	for _, run := range runs {
		if err := encoder.Encode(run); err != nil {
			return err
		}
	}
	return nil
}

// Load reads the runs of one kind. A kind that has no file has no runs.
func Load(root, kind string) ([]Run, error) {
	text, err := os.ReadFile(file(root, kind))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	runs, err := Decode(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file(root, kind), err)
	}
	return runs, nil
}

// Store adds a run to the file of its kind, and removes the runs that it supersedes.
func Store(root string, run Run) error {
	runs, err := Load(root, run.Kind)
	if err != nil {
		return err
	}
	runs = append(slices.DeleteFunc(runs, run.supersedes), run)
	var text bytes.Buffer
	if err := Encode(&text, runs...); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(root, Dir), 0o755); err != nil {
		return err
	}
	return os.WriteFile(file(root, run.Kind), text.Bytes(), 0o644)
}

// supersedes reports whether r replaces old. A measurement of another commit replaces the earlier ones. Repeats of one
// commit are all kept, so that nobody can pick the best, unless the kind is deterministic and a repeat says nothing new.
func (r Run) supersedes(old Run) bool {
	if old.Name != r.Name || old.Variant != r.Variant {
		return false
	}
	deterministic := r.Kind == Simulated || r.Kind == Ideal
	return old.Commit != r.Commit || deterministic && old.Seed == r.Seed
}
