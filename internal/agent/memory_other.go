//go:build !linux

package agent

func isInMemory(string) bool { return false }

func hasRoom(string, int) bool { return false }

func bootID() string { return "" }
