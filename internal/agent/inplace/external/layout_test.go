package external

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cilium/ebpf/btf"
)

// newNames are those of the release's fields that have since got another use, for which what it has left in them is still valid.
var newNames = strings.NewReplacer(".waits_for ", ".asked_in ", ".trickled_at ", ".trickled_until ", ".is_uncapped ", ".tenant ", ".life ", ".round ")

// describe adds a line for each field, with its offset in bits and its size.
func describe(lines map[string]bool, path string, t btf.Type, offset btf.Bits) {
	size, _ := btf.Sizeof(t) // A ring has no types.
	lines[fmt.Sprintln(path, offset, size)] = true
	switch t := btf.UnderlyingType(t).(type) {
	case *btf.Array:
		describe(lines, path+"[0]", t.Type, offset)
	case *btf.Struct:
		for _, field := range t.Members {
			describe(lines, path+"."+field.Name, field.Type, offset+field.Offset)
		}
	}
}

// An agent adopts the maps of releasedLayout unseen. A change that fails here must bring a migration for them.
func TestEachFieldOfTheLastReleaseIsInItsPlace(t *testing.T) {
	spec, err := loadBpf()
	if err != nil {
		t.Fatal(err)
	}
	lines := map[string]bool{}
	for name, m := range spec.Maps {
		lines[fmt.Sprintln(name, m.Type, m.MaxEntries, m.Flags)] = true
		describe(lines, name+".key", m.Key, 0)
		describe(lines, name+".value", m.Value, 0)
	}
	waiter, err := spec.Types.AnyTypeByName("waiter") // The ring may still hold some.
	if err != nil {
		t.Fatal(err)
	}
	describe(lines, "external_waiters.record", waiter, 0)
	released, err := os.ReadFile("testdata/" + releasedLayout + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(newNames.Replace(string(released))) {
		if !lines[line] {
			t.Errorf("this build lacks the release's %s", line)
		}
	}
}
