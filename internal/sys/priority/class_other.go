//go:build !linux

package priority

import "errors"

func setClass(class) error { return errors.ErrUnsupported }

// WakeFirst does nothing here.
func WakeFirst() error { return nil }
