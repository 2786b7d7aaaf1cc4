//go:build !linux

package client

// disconnect leaves the reset to the close of a socket's last descriptor.
func disconnect(uintptr) {}

// stopKeepAliveAfterEnd matters only in place, which needs Linux.
func stopKeepAliveAfterEnd(int) {}
