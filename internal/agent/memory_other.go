//go:build !linux

package agent

func hasRoom(string, int) bool { return false }
