package cli

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStuckLogHoldsUpOneLineAndCountsWhatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		q := &logQueue{to: w, dropped: func(lines int) []byte { return fmt.Append(nil, "dropped ", lines) }}
		const kept = 1 + maxLogQueue/1024
		line := strings.Repeat("x", 1023) + "\n"
		began := time.Now()
		for range kept + 7 {
			_, _ = io.WriteString(q, line)
		}
		if took := time.Since(began); took != logPatience {
			t.Errorf("the writes took %v", took)
		}
		go func() {
			q.wait(time.Second)
			_ = w.Close()
		}()
		got, _ := io.ReadAll(r)
		if !bytes.Equal(got, []byte(strings.Repeat(line, kept)+"dropped 7")) {
			t.Errorf("the log has %d bytes, and ends with %q", len(got), got[max(len(got)-20, 0):])
		}
	})
}
