package workload

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
)

// These bounds keep a damaged file from overflowing a count or exhausting memory.
const (
	maxHosts        = 1 << 20
	maxBytes        = 1e17
	maxMillis       = 1e11
	maxTracedFlows  = 1 << 24
	gzipFirstByte   = 0x1f
	benchmarkLink   = 1000 * coflow.Mbps
	benchmarkTenant = "facebook"
)

// Load reads the workload in a file, or on standard input if path is "-".
func Load(path string) (*Workload, error) {
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	w, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// Read takes JSON Lines or a coflow-benchmark trace, gzipped or not.
func Read(r io.Reader) (*Workload, error) {
	in := bufio.NewReader(r)
	if head, _ := in.Peek(1); len(head) == 1 && head[0] == gzipFirstByte {
		unzipped, err := gzip.NewReader(in)
		if err != nil {
			return nil, err
		}
		in = bufio.NewReader(unzipped)
	}
	text, err := io.ReadAll(textfile.NewReader(in))
	if err != nil {
		return nil, err
	}
	lines := splitLines(text)
	switch {
	case len(lines) == 0:
		return nil, errors.New("the file is empty: write one with `shufflefair workload`")
	case lines[0].text[0] == '{':
		return readJSON(lines)
	case lines[0].text[0] >= '0' && lines[0].text[0] <= '9':
		return readBenchmark(lines)
	}
	return nil, lines[0].wrap(errors.New("neither a JSON object nor the head of a coflow-benchmark trace"))
}

// readBenchmark reads "PORTS COFLOWS" and then, for each coflow, "ID ARRIVAL_MS M mapper... R reducer:MB...".
func readBenchmark(lines []line) (*Workload, error) {
	head := fields{rest: strings.Fields(string(lines[0].text))}
	w := &Workload{Link: benchmarkLink, Scale: 1, Tenants: []Tenant{{Name: benchmarkTenant, Weight: 1}}}
	w.Hosts = head.whole("the number of ports", 1, maxHosts)
	count := head.whole("the number of coflows", 0, maxTracedFlows)
	if err := head.end(); err != nil {
		return nil, lines[0].wrap(err)
	}
	if count != len(lines)-1 {
		return nil, lines[0].wrap(fmt.Errorf("it announces %d coflows, but %d follow", count, len(lines)-1))
	}
	room := maxTracedFlows
	for _, l := range lines[1:] {
		c, err := benchmarkCoflow(string(l.text), w.Hosts, room)
		if err != nil {
			return nil, l.wrap(err)
		}
		room -= len(c.Flows)
		w.Coflows = append(w.Coflows, c)
	}
	return w, checkSequence(w.Coflows, lines[1:])
}

// benchmarkCoflow splits each reducer's bytes evenly over the mappers.
func benchmarkCoflow(text string, hosts, room int) (Coflow, error) {
	words := strings.Fields(strings.ReplaceAll(text, ":", " "))
	if len(words) == 0 {
		return Coflow{}, errors.New("the line lacks an id")
	}
	f := fields{rest: words[1:]}
	c := Coflow{ID: words[0], At: fromMillis(f.number("the arrival time", 0, maxMillis))}
	mappers := make([]coflow.Host, f.whole("the number of mappers", 1, len(words)))
	for i := range mappers {
		mappers[i] = coflow.Host(f.whole("a mapper's port", 0, hosts-1))
	}
	for range f.whole("the number of reducers", 1, min(len(words), room/len(mappers))) {
		dst := coflow.Host(f.whole("a reducer's port", 0, hosts-1))
		share := f.number("a reducer's megabytes", 0, maxBytes/1e6) * 1e6 / float64(len(mappers))
		for _, src := range mappers {
			c.Flows = append(c.Flows, Flow{Src: src, Dst: dst, Bytes: coflow.Bytes(share + 0.5)})
		}
	}
	return c, f.end()
}

// fields takes a line's numbers one by one and remembers the first that was wrong.
type fields struct {
	rest []string
	err  error
}

// number returns low once anything has gone wrong, so that its caller needs no check of its own.
func (f *fields) number(what string, low, high float64) float64 {
	if f.err == nil && len(f.rest) == 0 {
		f.err = fmt.Errorf("the line ends before %s", what)
	}
	if f.err != nil {
		return low
	}
	value, err := strconv.ParseFloat(f.rest[0], 64)
	if err != nil || !(value >= low && value <= high) {
		f.err = fmt.Errorf("%s is %q: give a number from %.0f to %.0f", what, f.rest[0], low, high)
		return low
	}
	f.rest = f.rest[1:]
	return value
}

func (f *fields) whole(what string, low, high int) int {
	value := f.number(what, float64(low), float64(high))
	if !isWhole(value) {
		f.err = fmt.Errorf("%s is %g: give a whole number", what, value)
		return low
	}
	return int(value)
}

func isWhole(x float64) bool { return x == math.Trunc(x) }

func (f *fields) end() error {
	if f.err == nil && len(f.rest) > 0 {
		return fmt.Errorf("%q is left over at the end of the line", f.rest[0])
	}
	return f.err
}

// checkSequence checks what no single line shows.
func checkSequence(coflows []Coflow, lines []line) error {
	seen := make(map[string]int, len(coflows))
	for i, c := range coflows {
		if first, ok := seen[c.ID]; ok {
			return lines[i].wrap(fmt.Errorf("id %q was used on line %d already", c.ID, first))
		}
		seen[c.ID] = lines[i].number
		if i > 0 && c.At < coflows[i-1].At {
			return lines[i].wrap(fmt.Errorf("it arrives at %v, before the line above it: sort the coflows by arrival", c.At))
		}
	}
	return nil
}
