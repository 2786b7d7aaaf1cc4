//go:build !linux

package clamp

import (
	"errors"
	"net"
)

func makeClockInterfaces([2]string) (pair [2]net.Interface, err error) {
	return pair, errors.ErrUnsupported
}

func deleteClockInterfaces([2]string) error { return nil }

func hasInterface(int) bool { return false }
