package spark

import (
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestCallersThatFetchAtOnceShareOneDownload(t *testing.T) {
	tools := t.TempDir()
	downloads := filepath.Join(tools, "downloads")
	pip := "#!/bin/sh\necho >> " + downloads + "\nmkdir -p \"$7/pyspark\"\n"
	for _, name := range []string{"java", "python3"} {
		if err := os.WriteFile(filepath.Join(tools, name), []byte(pip), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", tools+":"+os.Getenv("PATH"))
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			home, err := Fetch(t.Context(), "1.0", io.Discard)
			if _, missing := os.Stat(home); err != nil || missing != nil {
				t.Errorf("got %v, and at its home %v", err, missing)
			}
		})
	}
	callers.Wait()
	if lines, _ := os.ReadFile(downloads); len(lines) != 1 {
		t.Errorf("it was downloaded %d times", len(lines))
	}
}
