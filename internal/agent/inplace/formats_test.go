package inplace

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestFormatsArePinned(t *testing.T) {
	compattest.PinJSON(t, "note", compattest.Filled[savedClaim](), "IsWhole")
	compattest.Pin(t, "header", compattest.Filled[header](), header.encode, decodeHeader)
}
