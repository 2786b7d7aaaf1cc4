package rpc

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestFrameTypesArePinned(t *testing.T) {
	compattest.PinNumbers(t, 1, frameRequest, frameResponse, frameCancel, framePing)
}
