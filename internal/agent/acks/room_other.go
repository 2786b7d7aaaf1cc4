//go:build !linux

package acks

func hasRoom(string, int) bool { return false }
