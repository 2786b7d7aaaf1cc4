//go:build !linux

package cli

import "io"

// watchProducers needs Linux's /proc to learn who writes to a pipe.
func watchProducers(io.Reader) (failure func() error) { return func() error { return nil } }
