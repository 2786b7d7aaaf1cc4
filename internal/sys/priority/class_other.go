//go:build !linux

package priority

import (
	"errors"
	"time"
)

func setClass(class) error { return errors.ErrUnsupported }

// WakeFirst does nothing here.
func WakeFirst() error { return nil }

// RelaxTimers does nothing here.
func RelaxTimers(time.Duration) {}
