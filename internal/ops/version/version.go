// Package version says which build this is.
package version

import (
	"cmp"
	"runtime/debug"
)

// Release is the version of this tree. The changelog, the Spark plugin and the Python package give the same one.
const Release = "0.4.0"

// stamp is a version that a packager has set through the linker, with `make build VERSION=...`.
var stamp string

// String returns the version that nodes report.
func String() string { return cmp.Or(stamp, Release) }

// Commit returns the short hash of the commit that was built, or "" if the tree had no Git history.
func Commit() string {
	const short = 7
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	var hash, suffix string
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			hash = s.Value[:min(short, len(s.Value))]
		case s.Key == "vcs.modified" && s.Value == "true":
			suffix = "-dirty"
		}
	}
	return hash + suffix
}
