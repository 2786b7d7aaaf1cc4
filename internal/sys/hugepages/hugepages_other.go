//go:build !linux

package hugepages

// Prefer does nothing here.
func Prefer(int) Region { return Region{} }

// Populate does nothing here.
func (*Region) Populate(wanted, step int) {}
