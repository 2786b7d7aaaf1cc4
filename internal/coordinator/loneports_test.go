package coordinator

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestLonePortsOfVersion1SurviveInTheNewFormat(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, lonePortsName)
	if err := os.WriteFile(path, []byte("7400\n7401\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	var before, after lonePorts
	before.find(dir)
	if err := before.add([]string{"7500"}); err != nil {
		t.Fatal(err)
	}
	after.find(dir)
	text, _ := os.ReadFile(path)
	const want = `{"version":2,"facts":{"served_alone_on":["7400","7401","7500"]}}` + "\n"
	if string(text) != want || !slices.Equal(after.ports, before.ports) {
		t.Errorf("the file has %s, which reads as %q", text, after.ports)
	}
}
