//go:build !linux

package netns

import "os"

func newNamespace() (*os.File, error) { return nil, ErrUnavailable }
