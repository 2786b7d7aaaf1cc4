//go:build !linux

package priority

import (
	"errors"
	"time"
)

func setClass(class) error { return errors.ErrUnsupported }

func idleTime() (time.Duration, int) { return 0, 0 }

// IsUnchosen is false here, where nothing can be chosen.
func IsUnchosen() bool { return false }

// WakeFirst does nothing here.
func WakeFirst() error { return nil }

// RelaxTimers does nothing here.
func RelaxTimers(time.Duration) {}
