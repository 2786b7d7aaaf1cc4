package inplace

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// The place of a host's pins follows from its name and its configuration, and either may change. Programs that were left at
// the former place would hold the host at the floor. So a file beside the agent's socket says where they are.

type pinsRecord struct {
	Pins string
	File string // A copy of this record elsewhere is another agent's.
}

func recordFor(n *config.Node[config.Host]) pinsRecord {
	file, _ := filepath.Abs(n.Paths.Socket + ".pins") // After a failure, there is no file to read or write.
	return pinsRecord{n.InPlace.PinsOf(n.Self.Name), file}
}

func recordedPins(n *config.Node[config.Host]) (pins string, found bool) {
	var saved pinsRecord
	file := recordFor(n).File
	text, err := os.ReadFile(file)
	found = err == nil && json.Unmarshal(text, &saved) == nil && saved.File == file
	return saved.Pins, found
}

// LastPins returns where this host's last agent has pinned its programs, or else where the next one would.
func LastPins(n *config.Node[config.Host]) string {
	if pins, found := recordedPins(n); found {
		return pins
	}
	return recordFor(n).Pins
}

// movePins removes the programs at the former place, and records the present one.
func (s *Service) movePins() {
	record := recordFor(s.node)
	former, found := recordedPins(s.node)
	if found && former == record.Pins || !found && len(s.node.InPlace.Interfaces) == 0 {
		return
	}
	was, _ := os.Stat(former) // What is missing is not the same as anything.
	is, _ := os.Stat(record.Pins)
	if found && !os.SameFile(was, is) {
		s.removePrograms(former)
	}
	text, _ := json.Marshal(record) // Strings cannot fail.
	_ = os.MkdirAll(filepath.Dir(record.File), 0o755)
	if err := durable.WriteFile(record.File, text, 0o644); err != nil {
		s.log.Warn("cannot record where the programs are pinned: run `in-place remove` before you change that or the host's name", "error", err)
	}
}

func (s *Service) removePrograms(pins string) {
	if pinned, _ := os.ReadDir(pins); len(pinned) > 0 && s.node.EncryptPayload {
		if err := s.endClearClaims(pins); err != nil {
			s.log.Error("cannot end the connections that were claimed in clear text: restart their programs", "error", err)
		}
	}
	removed, _ := clamp.Remove(pins) // An agent that cannot look there has never pinned anything.
	if removed {
		s.log.Info("removed the programs that scheduled connections in place", "pins", pins)
	}
}
