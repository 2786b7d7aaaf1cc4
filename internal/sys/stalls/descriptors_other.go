//go:build !linux

package stalls

// GrowDescriptors does nothing here.
func GrowDescriptors() {}
