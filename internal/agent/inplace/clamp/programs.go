package clamp

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cilium/ebpf"
)

// Fitting the programs to the kernel and having them verified takes many times as long as the rest of an agent's start,
// and the host's streams stand still meanwhile. So the programs are pinned too, and a successor of the same build uses those.

const programPrefix = "program_"

// programPin names the object too, so that no other build takes the program for its own.
func (k *Kernel) programPin(name string) string {
	sum := sha256.Sum256(_BpfBytes)
	return filepath.Join(k.pins, fmt.Sprintf("%s%s_%x", programPrefix, name, sum[:8]))
}

// inherit takes over the pinned maps and programs. It returns nil unless all are there, and belong together.
func (k *Kernel) inherit(spec *ebpf.CollectionSpec) *ebpf.Collection {
	if !isPrivileged() { // Loading fails then, and says what is missing.
		return nil
	}
	c := &ebpf.Collection{Maps: map[string]*ebpf.Map{}, Programs: map[string]*ebpf.Program{}}
	if k.openPinned(spec, c) != nil {
		c.Close()
		return nil
	}
	return c
}

func (k *Kernel) openPinned(spec *ebpf.CollectionSpec, c *ebpf.Collection) error {
	var maps []ebpf.MapID
	for name, wanted := range spec.Maps {
		m, err := ebpf.LoadPinnedMap(filepath.Join(k.pins, name), nil)
		if err != nil {
			return err
		}
		c.Maps[name] = m
		info, err := m.Info()
		if err = errors.Join(err, wanted.Compatible(m)); err != nil {
			return err
		}
		id, _ := info.ID() // Every kernel that can run the programs tells it.
		maps = append(maps, id)
	}
	for name := range spec.Programs {
		program, err := ebpf.LoadPinnedProgram(k.programPin(name), nil)
		if err != nil {
			return err
		}
		c.Programs[name] = program
		info, err := program.Info()
		if err != nil {
			return err
		}
		used, _ := info.MapIDs() // It reports false for a program that uses none.
		if slices.ContainsFunc(used, func(id ebpf.MapID) bool { return !slices.Contains(maps, id) }) {
			return errors.New("the maps have been made again")
		}
	}
	return nil
}

// pinPrograms replaces any that were pinned before. If it fails, the next agent loads its own.
func (k *Kernel) pinPrograms() {
	old, _ := filepath.Glob(filepath.Join(k.pins, programPrefix+"*"))
	for _, path := range old {
		_ = os.Remove(path)
	}
	for name, program := range k.loaded.Programs {
		_ = program.Pin(k.programPin(name))
	}
}
