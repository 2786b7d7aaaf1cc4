//go:build !linux

package priority

import (
	"errors"
	"time"
)

func setClass(class) error { return errors.ErrUnsupported }

// ReadCoreTimes finds no cores here.
func ReadCoreTimes() CoreTimes { return CoreTimes{} }

// IsUnchosen is false here, where nothing can be chosen.
func IsUnchosen() bool { return false }

// WakeFirst does nothing here.
func WakeFirst() error { return nil }

// RelaxTimers does nothing here.
func RelaxTimers(time.Duration) {}
