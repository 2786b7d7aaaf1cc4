// Package knob is temporary.
package knob

import (
	"os"
	"strconv"
	"time"
)

// F reads a knob.
func F(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return v
	}
	return def
}

// D reads a knob in microseconds.
func D(name string, us float64) time.Duration { return time.Duration(F(name, us) * 1000) }
