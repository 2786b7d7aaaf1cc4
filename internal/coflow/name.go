package coflow

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxName is the most bytes in the name of a coflow or a job.
const MaxName = 256

// ValidName reports whether a coflow or a job may have a name.
func ValidName(name string) bool {
	return name != "" && len(name) <= MaxName && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}
