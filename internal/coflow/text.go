package coflow

import (
	"strings"
	"unicode"
)

// Printable makes a caller's text safe to show on another's terminal or in a log. It replaces line breaks and tabs with
// spaces, and escape codes and all else that cannot be printed with question marks. The result is never longer.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case r == unicode.ReplacementChar || !unicode.IsPrint(r):
			return '?'
		}
		return r
	}, text)
}
