package coflow

import (
	"fmt"
	"strconv"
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

// shortestID is how many digits the IDs have that a cluster gives out now. Shorter numbers, such as dates, make good names.
const shortestID = 15

// CheckNewName says why a new coflow may not have a valid name, if it may not. Stored coflows keep theirs.
func CheckNewName(name string) error {
	reordersLine := func(r rune) bool { return unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp) }
	if _, err := strconv.ParseUint(name, 10, 64); err == nil && len(name) >= shortestID && name[0] != '0' {
		return fmt.Errorf("%s would be taken for an ID: put a letter in it", name)
	} else if strings.ContainsFunc(name, reordersLine) {
		return fmt.Errorf("%+.80q has a character that breaks or reorders a line: leave that out", name)
	}
	return nil
}
