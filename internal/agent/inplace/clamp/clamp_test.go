package clamp

import (
	"bytes"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"
)

// Package inplace tests the programs on real connections.

func TestGoAndCAgreeOnEveryLayout(t *testing.T) {
	spec, err := ebpf.LoadCollectionSpecFromReader(bytes.NewReader(object))
	if err != nil {
		t.Fatal(err)
	}
	shared := map[string]reflect.Type{
		"tuple":       reflect.TypeFor[tuple](),
		"endpoint":    reflect.TypeFor[endpoint](),
		"window":      reflect.TypeFor[window](),
		"slot":        reflect.TypeFor[slot](),
		"heartbeat":   reflect.TypeFor[heartbeat](),
		"miss":        reflect.TypeFor[miss](),
		"socket_info": reflect.TypeFor[socketInfo](),
	}
	for name, inGo := range shared {
		var inC *btf.Struct
		err := spec.Types.TypeByName(name, &inC)
		if err != nil {
			t.Fatal(err)
		}
		if uintptr(inC.Size) != inGo.Size() || len(inC.Members) != inGo.NumField() {
			t.Fatalf("%s has %d fields in %d bytes in C, and %d in %d in Go", name, len(inC.Members), inC.Size, inGo.NumField(), inGo.Size())
		}
		for i, member := range inC.Members {
			field := inGo.Field(i)
			named := field.Name == "_" || strings.EqualFold(field.Name, strings.ReplaceAll(member.Name, "_", ""))
			if !named || uintptr(member.Offset.Bytes()) != field.Offset {
				t.Errorf("%s has %s at %d in C, and %s at %d in Go", name, member.Name, member.Offset.Bytes(), field.Name, field.Offset)
			}
		}
	}
	if size := spec.Maps["notes"].ValueSize; int(size) != len(note{}) {
		t.Errorf("a note has %d bytes in C, and %d in Go", size, len(note{}))
	}
}

func TestSequenceNumbersWrapAround(t *testing.T) {
	before := Seq(math.MaxUint32 - 2)
	after := before.Plus(10)
	if after.Since(before) != 10 || before.Since(after) != -10 || Earlier(after, before) != before || Earlier(before, after) != before {
		t.Errorf("%d and %d do not compare as 10 bytes apart", before, after)
	}
}
