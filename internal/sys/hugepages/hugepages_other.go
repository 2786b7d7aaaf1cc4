//go:build !linux

package hugepages

func Prefer(int) {}
