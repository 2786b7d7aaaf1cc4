package control

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	maxBatch      = 256
	maxBatchBytes = 32 << 10 // about 1,500 rows, few enough that a copy's memory can be reused
)

// A batch holds the reports that one reader has yet to pass on.
type batch struct {
	server  *Server
	via     *relay // nil for agents' own connections
	spare   [maxBatch]wire.Report
	reports []*wire.Report // points to the first elements of spare
	bytes   int
}

// add decodes a host's report, and returns the incarnation that it names.
func (b *batch) add(host coflow.Host, body []byte) (incarnation uint64, _ error) {
	r := &b.spare[len(b.reports)]
	if err := r.Decode(body); err != nil {
		return 0, err
	}
	if r.Host != host {
		return 0, fmt.Errorf("%w: host number %d sent a report for number %d", wire.ErrMalformed, host, r.Host)
	}
	b.reports = append(b.reports, r)
	b.bytes += len(body)
	if len(b.reports) == maxBatch || b.bytes > maxBatchBytes {
		b.deliver()
	}
	return r.Incarnation, nil
}

// deliver passes on the reports that have been read. It never waits for a batch to fill.
func (b *batch) deliver() {
	if len(b.reports) == 0 {
		return
	}
	s := b.server
	s.routes.note(b.reports, b.via)
	s.reports.Add(uint64(len(b.reports)))
	s.config.OnReports(b.reports)
	b.reports = b.reports[:0]
	b.bytes = 0
}
