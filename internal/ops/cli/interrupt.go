package cli

import (
	"bytes"
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

// unlessEnded makes a call that cannot be interrupted, such as one that opens or writes a pipe. It leaves the call behind if ctx ends first.
func unlessEnded[T any](ctx context.Context, call func() (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// watchInterrupts returns a function that reports whether an interrupt has been sent to this process, even if that has yet
// to end ctx. It may be called once. A signal passes from the kernel to some thread, and from there to Go's queue.
func watchInterrupts(ctx context.Context) (interrupted func() bool, stop func()) {
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	stop = func() { signal.Stop(interrupts) }
	return func() bool {
		awaitOtherThreads()
		stop() // This first delivers what is in the queue.
		return len(interrupts) > 0 || ctx.Err() != nil
	}, stop
}

// awaitOtherThreads returns once each has been seen to sleep, which none does with a signal in hand, or else after a second.
// Without Linux's /proc it returns at once.
func awaitOtherThreads() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own, _ := os.Readlink("/proc/thread-self")
	threads, _ := os.ReadDir("/proc/self/task")
	began := time.Now()
	for _, thread := range threads {
		for thread.Name() != filepath.Base(own) && isBusy(thread.Name()) && time.Since(began) < time.Second {
			time.Sleep(100 * time.Microsecond)
		}
	}
}

func isBusy(thread string) bool {
	stat, _ := os.ReadFile("/proc/self/task/" + thread + "/stat")
	state := stat[bytes.LastIndexByte(stat, ')')+1:]
	return bytes.HasPrefix(state, []byte(" R")) || bytes.HasPrefix(state, []byte(" D"))
}
