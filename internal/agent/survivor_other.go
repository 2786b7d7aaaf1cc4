//go:build !linux

package agent

import "syscall"

// survivorAttributes are never used here, where the ledger has no place in memory.
func survivorAttributes() *syscall.SysProcAttr { return nil }
