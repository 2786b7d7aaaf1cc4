package host

import (
	"os"
	"reflect"
	"regexp"
	"slices"
	"testing"
)

// A part that held one above it could reach the whole host again.
func TestEachPartHoldsOnlyThoseThatAreListedAfterIt(t *testing.T) {
	doc, err := os.ReadFile("doc.go")
	if err != nil {
		t.Fatal(err)
	}
	var parts []string
	for _, row := range regexp.MustCompile(`(?m)^//\t(\w+)  `).FindAllSubmatch(doc, -1) {
		parts = append(parts, string(row[1]))
	}
	whole := reflect.TypeFor[Host]()
	seen := map[string]bool{}
	var check func(part reflect.Type)
	check = func(part reflect.Type) {
		seen[part.Name()] = true
		for field := range part.Fields() {
			held := field.Type
			if held.Kind() == reflect.Pointer {
				held = held.Elem()
			}
			switch place := slices.Index(parts, held.Name()); {
			case place < 0 || held.PkgPath() != whole.PkgPath():
			case place <= slices.Index(parts, part.Name()):
				t.Errorf("%s.%s holds a %s", part.Name(), field.Name, held.Name())
			case !seen[held.Name()]:
				check(held)
			}
		}
	}
	check(whole)
	if len(seen) != len(parts) {
		t.Errorf("doc.go lists %v, and a host has %v", parts, seen)
	}
}
