package clamp

import "testing"

// An agent lets all connections go if its layout has another name than the pinned one.
func TestTheLayoutIsThatOfTheLastRelease(t *testing.T) {
	const released = "layout_17a9a8d2c87363bc"
	spec, err := loadBpf()
	if err != nil {
		t.Fatal(err)
	}
	if name := layoutName(spec); name != released {
		t.Errorf("the layout is %s, want %s", name, released)
	}
}
