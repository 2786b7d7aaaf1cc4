//go:build !linux

package coordinator

func preferHugePages(int) {}
