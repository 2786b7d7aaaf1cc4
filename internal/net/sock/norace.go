//go:build !race

package sock

func syncForRaceDetector() {}
