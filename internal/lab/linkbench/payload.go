package linkbench

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// Every stream repeats one run of noise. Its length is prime, so no lost or repeated frame is a whole number of runs.
const period = 262_139

var noise = sync.OnceValue(func() []byte {
	run := make([]byte, period)
	_, _ = rand.NewChaCha8([32]byte{}).Read(run) // it cannot fail
	return run
})

// produce writes size bytes of noise.
func produce(w io.Writer, size int) error {
	for ; size > 0; size -= period {
		if _, err := w.Write(noise()[:min(size, period)]); err != nil {
			return err
		}
	}
	return nil
}

var buffers = sync.Pool{New: func() any { return new([period]byte) }}

// consume reads to the end, checks every byte against the noise from an offset on, and adds them to total as it goes.
func consume(r io.Reader, from int, total *atomic.Int64) (size int, err error) {
	buffer := buffers.Get().(*[period]byte)
	defer buffers.Put(buffer)
	for {
		want := noise()[(from+size)%period:]
		n, err := r.Read(buffer[:len(want)])
		if !bytes.Equal(buffer[:n], want[:n]) {
			return size, fmt.Errorf("wrong bytes after offset %d", size)
		}
		size += n
		total.Add(int64(n))
		if err == io.EOF {
			return size, nil
		} else if err != nil {
			return size, err
		}
	}
}

// consumeExactly is consume of a stream whose size is known.
func consumeExactly(r io.Reader, size int) error {
	got, err := consume(r, 0, new(atomic.Int64))
	if err == nil && got != size {
		err = fmt.Errorf("a stream of %d bytes ended after %d", size, got)
	}
	return err
}
