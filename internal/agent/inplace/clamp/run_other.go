//go:build !linux

package clamp

import (
	"errors"

	"github.com/cilium/ebpf"
)

// These are never reached here, because Open fails.

func run(*ebpf.Program, []byte, uint32, int) error { return errors.ErrUnsupported }

func destroy(Tuple, int) error { return errors.ErrUnsupported }

func isPrivileged() bool { return false }
