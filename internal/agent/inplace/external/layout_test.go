package external

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
)

// An agent drops all accounts if its layout has another name than the pinned one.
func TestTheLayoutIsThatOfTheLastRelease(t *testing.T) {
	const released = "layout_49a9827e68a0debf"
	spec, err := loadBpf()
	if err != nil {
		t.Fatal(err)
	}
	if name := clamp.LayoutName(spec); name != released {
		t.Errorf("the layout is %s, want %s", name, released)
	}
}
