//go:build !linux

package clamp

import (
	"errors"

	"github.com/cilium/ebpf"
)

// run is never reached here, because Open fails.
func run(*ebpf.Program, []byte, uint32) error { return errors.ErrUnsupported }
