package stream

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAWriterTellsItsAgentHowFarBytesWait(t *testing.T) {
	const size, skipped = 10 << 20, 1000
	path := filepath.Join(t.TempDir(), "block")
	if err := os.WriteFile(path, make([]byte, size), 0o600); err != nil {
		t.Fatal(err)
	}
	file := must(os.Open(path))
	defer file.Close()
	must(file.Seek(skipped, io.SeekStart))
	for name, c := range map[string]struct {
		write func(*Writer)
		want  coflow.Bytes
	}{
		"one large write":    {func(w *Writer) { w.Write(make([]byte, size)) }, size},
		"the rest of a file": {func(w *Writer) { io.Copy(w, file) }, size - skipped},
		"any other reader":   {func(w *Writer) { w.ReadFrom(strings.NewReader("a few bytes")) }, 11},
	} {
		a, s := newScript(t)
		go c.write(must(s.Send(t.Context(), Flow{}, "there", "")))
		a.hear(wire.OpSend)
		if got := a.hear(wire.OpData).Limit; got != c.want {
			t.Errorf("%s: bytes wait up to %d, want %d", name, got, c.want)
		}
	}
}

func TestARelayTellsItsAgentWhatItHasLeftUnread(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	const size = minHeld + 5000
	a, s := newScript(t)
	s.Bound(budget.NewPool(0, 0))
	program, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	defer input.Close()
	must(input.Write(make([]byte, size)))
	go must(s.Send(t.Context(), Flow{}, "there", "")).RelayUpTo(program, math.MaxUint64)
	a.hear(wire.OpSend)
	if got := a.hear(wire.OpData).Limit; got != size {
		t.Errorf("bytes wait up to %d, want %d", got, size)
	}
}

func TestCloseAbortsAFlowWhoseCopyDidNotFinish(t *testing.T) {
	resting, typed := io.Pipe()
	defer typed.Close()
	for name, begin := range map[string]func(*Writer){
		"its source failed": func(w *Writer) { io.Copy(w, iotest.ErrReader(io.ErrUnexpectedEOF)) },
		"an empty copy followed": func(w *Writer) {
			io.Copy(w, iotest.ErrReader(io.ErrUnexpectedEOF))
			io.Copy(w, iotest.ErrReader(io.EOF))
		},
		"its source panicked": func(w *Writer) {
			defer func() { _ = recover() }()
			w.ReadFrom(nil)
		},
		"it is under way": func(w *Writer) {
			go io.Copy(w, resting)
			must(typed.Write(nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, s := newScript(t)
			w := must(s.Send(t.Context(), Flow{}, "there", ""))
			a.hear(wire.OpSend)
			begin(w)
			go w.Close()
			a.hear(wire.OpAbort)
		})
	}
}

func TestAFailedCopyCanBeResumed(t *testing.T) {
	a, s := newScript(t)
	w := must(s.Send(t.Context(), Flow{}, "there", ""))
	a.hear(wire.OpSend)
	io.Copy(w, iotest.ErrReader(os.ErrDeadlineExceeded))
	must(io.WriteString(w, "the rest"))
	a.hear(wire.OpData)
	go w.Close()
	a.hear(wire.OpEnd)
}
