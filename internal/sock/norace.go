//go:build !race

package sock

func cross() {}
