// Package version says which build this is.
package version

import "runtime/debug"

// stamp is set by the linker in builds that have no Git history to read, such as a container's.
var stamp string

// String is the release's tag, or else a version that names the commit.
func String() string {
	if stamp != "" {
		return stamp
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "development"
}
