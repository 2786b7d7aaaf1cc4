//go:build !linux

package replica

func isInMemory(string) bool { return false }
