package agent

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestSavedFilesArePinned(t *testing.T) {
	compattest.PinJSON(t, "state", compattest.Filled[state](), "FencesBegan")
}
