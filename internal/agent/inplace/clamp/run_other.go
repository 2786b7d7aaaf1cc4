//go:build !linux

package clamp

import (
	"errors"
	"net/netip"
	"os"

	"github.com/cilium/ebpf"
)

// These are never reached here, because Open fails.

func run(*ebpf.Program, []byte, uint32, int) error { return errors.ErrUnsupported }

func lookUp[K, V any](*ebpf.Map, K) (value V, found bool) { return value, false }

func put[K, V any](*ebpf.Map, K, *V) error { return errors.ErrUnsupported }

func remove[K any](*ebpf.Map, K) {}

func destroy(Tuple, int) error { return errors.ErrUnsupported }

func isPrivileged() bool { return false }

func namespaceCookie() (uint64, error) { return 0, errors.ErrUnsupported }

func isOnBPFFileSystem(string) bool { return false }

func routeTo(netip.Addr) (uint32, bool) { return 0, false }

func setNamespace(*os.File) error { return errors.ErrUnsupported }
