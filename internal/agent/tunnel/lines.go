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
	if err := w.add(value); err != nil {
		return err
	}
	runtime.Gosched()
	return w.flush()
}

// sendAtOnce is send for a caller that has all the values that are ready.
func sendAtOnce[T any](w *lineWriter, values ...T) error {
	for _, value := range values {
		if err := w.add(value); err != nil {
			return err
		}
	}
	return w.flush()
}

func (w *lineWriter) add(value any) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return json.NewEncoder(&w.waiting).Encode(value)
}

func (w *lineWriter) flush() error {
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
