package control

import (
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// buffersPerDecoder bounds what waits for one decoder. Beyond that, the relay's frames stay in its socket.
const buffersPerDecoder = 8

// decoders share out what comes through one relay, by the hosts' shards. After a failover a relay may carry a third of the
// cluster, which is more than one thread can decode.
type decoders struct {
	all     []decoder
	running sync.WaitGroup
}

type decoder struct {
	filling     *hostFrames // or nil
	empty, full chan *hostFrames
}

func (s *Server) startDecoders(via *relay) *decoders {
	ds := new(decoders)
	for range s.shards {
		d := decoder{empty: make(chan *hostFrames, buffersPerDecoder), full: make(chan *hostFrames, buffersPerDecoder)}
		for range buffersPerDecoder {
			d.empty <- new(hostFrames)
		}
		ds.all = append(ds.all, d)
		ds.running.Go(func() { d.run(&batch{server: s, via: via}) })
	}
	return ds
}

func (d decoder) run(reports *batch) {
	for frames := range d.full {
		frames.drain(func(frameType byte, host coflow.Host, body []byte) {
			if err := reports.server.takeRelayed(reports, frameType, host, body); err != nil {
				reports.server.refuse(reports.via.conn.RemoteAddr(), err) // One agent's fault must not cost the others their relay.
			}
		})
		reports.deliver()
		d.empty <- frames
	}
}

// take is given each of the relay's frames, by one goroutine.
func (ds *decoders) take(frameType byte, body []byte) error {
	if frameType == frameKeepAlive {
		for i := range ds.all {
			ds.all[i].flush()
		}
		return nil
	}
	host, body, err := cutHost(body)
	if err != nil {
		return err
	}
	d := &ds.all[int(host/hostsPerShard)%len(ds.all)]
	if d.filling == nil {
		d.filling = <-d.empty
	}
	d.filling.add(frameType, host, copyOf(body))
	if len(d.filling.bodies) > maxBatchBytes || len(d.filling.frames) == maxBatch {
		d.flush()
	}
	return nil
}

func (d *decoder) flush() {
	if d.filling != nil {
		d.full <- d.filling
		d.filling = nil
	}
}

// stop returns once the decoders have passed on what they were given.
func (ds *decoders) stop() {
	for _, d := range ds.all {
		close(d.full)
	}
	ds.running.Wait()
}
