//go:build !linux

package packethook

// No program loads here, so nothing is ever attached.
type tc struct{ tcx }

func deleteFilters([]string) {}
