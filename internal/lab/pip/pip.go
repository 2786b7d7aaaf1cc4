// Package pip fetches the engines that the lab runs into the user's cache.
//
// The reasons are in journal/decisions/connectors.md.
package pip

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Install returns a directory of that name which holds the packages, and has pip fill it the first time.
// Callers take turns, also across processes, so only one of them fetches it.
func Install(ctx context.Context, name string, progress io.Writer, options []string, packages ...string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "shufflefair", name)
	if _, err := os.Stat(dir); err == nil { // A cache that has it may be read-only.
		return dir, nil
	}
	turn, err := lock(ctx, dir+".lock")
	if err != nil {
		return "", err
	}
	defer turn.Close()
	if _, err := os.Stat(dir); err == nil {
		return dir, nil
	}
	fmt.Fprintf(progress, "fetching %s (up to 400 MB) into %s\n", name, dir)
	partial := fmt.Sprint(dir, ".partial-", os.Getpid())
	defer os.RemoveAll(partial)
	arguments := slices.Concat([]string{"-m", "pip", "install", "--quiet"}, options, []string{"--target", partial}, packages)
	if out, err := exec.CommandContext(ctx, "python3", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("fetching %s with pip: %w: %s", name, err, out)
	}
	return dir, os.Rename(partial, dir)
}

// lock waits for the sole use of a file, which lasts until the result is closed or the process ends.
func lock(ctx context.Context, path string) (io.Closer, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	for {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return file, nil
		}
		if err != syscall.EWOULDBLOCK || !clock.Pause(ctx, 100*time.Millisecond) {
			file.Close()
			return nil, fmt.Errorf("locking %s: %w", path, cmp.Or(ctx.Err(), err))
		}
	}
}
