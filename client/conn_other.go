//go:build !linux

package client

// disconnect leaves the reset to the close of a socket's last descriptor.
func disconnect(uintptr) {}
