package tunnel

import (
	"bytes"
	"encoding/json"
	"runtime"
	"sync"
)

// A lineWriter sends values as lines of JSON. Those of goroutines that are ready at the same time share a write, and so wake their
// reader once. Each caller waits for its own line, which bounds the lines that wait.
type lineWriter struct {
	write func(lines []byte) error

	mu      sync.Mutex
	waiting bytes.Buffer

	writing sync.Mutex
	failure error // of any write so far
}

func (w *lineWriter) send(value any) error {
	w.mu.Lock()
	err := json.NewEncoder(&w.waiting).Encode(value)
	w.mu.Unlock()
	if err != nil {
		return err
	}
	runtime.Gosched()
	w.writing.Lock()
	defer w.writing.Unlock()
	if lines := w.take(); len(lines) > 0 && w.failure == nil {
		w.failure = w.write(lines)
	}
	return w.failure
}

func (w *lineWriter) take() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines := w.waiting.Bytes()
	w.waiting = bytes.Buffer{}
	return lines
}
