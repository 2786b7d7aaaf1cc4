package blackbox

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

const (
	endless = 1 << 50 // a flow of this size is closed when the load ends
	// patience is how long one end may go on after the other has failed.
	patience   = 5 * time.Second
	writePause = 250 * time.Millisecond
)

var errOnPurpose = errors.New("the application gave up on purpose")

// A transfer is what a job wants of one flow.
type transfer struct {
	src, dst                   int
	size                       int64
	delay                      time.Duration // before it is opened
	rest                       time.Duration // of the receiver, after every 64 KiB
	sync                       time.Duration // between the last byte and its confirmation
	senderQuits, receiverQuits bool          // half way through the first attempt

	reads     func(moment) bool // says when the receiver reads, or nil for always
	readSize  int64             // the size of a read during the flood of an adversarial workload, if not the usual
	writeSize int64             // the size of a write, if its sender rests after each
	lifetime  time.Duration     // after which its sender gives up, or 0
}

// chunk is the size of a write. It is larger on a fast port, to keep the record small.
func (t terms) chunk() int64 { return max(4<<10, int64(t.capacity)/2000) }

// payload depends on the coflow, the flow, the attempt and the offset.
func payload(f *flow) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, f.coflow, f.id)))
}

// deliver repeats a flow until it has arrived or its coflow has ended, and returns the last attempt.
func (j *job) deliver(id client.FlowID, x transfer) *flow {
	return j.deliverFrom(client.Flow{ID: id}, x)
}

func (j *job) deliverFrom(id client.Flow, x transfer) *flow {
	time.Sleep(x.delay)
	f := &flow{taken: never}
	for ; j.ctx.Err() == nil && !j.ended.Load(); id.Attempt++ {
		f = j.attempt(id, x)
		if f.sender.err == nil {
			break
		}
		x.senderQuits = false
		x.receiverQuits = false
		time.Sleep(100 * time.Millisecond)
	}
	return f
}

func (j *job) attempt(id client.Flow, x transfer) *flow { return j.carry(id, x, j.send, j.receive) }

// An application runs one end of a flow.
type application func(context.Context, *flow, transfer) error

func (j *job) carry(id client.Flow, x transfer, send, receive application) *flow {
	f := &flow{coflow: j.key, id: id, src: hostName(x.src), dst: hostName(x.dst), size: x.size, opened: j.now(), taken: never}
	ctx, giveUp := context.WithCancel(j.ctx)
	defer giveUp()
	done := make(chan struct{})
	run := func(e *end, side application) {
		err := side(ctx, f, x)
		*e = end{at: j.now(), err: err, aborted: err == errOnPurpose, hung: err != nil && ctx.Err() != nil}
		if err != nil {
			time.AfterFunc(patience, giveUp)
		}
		done <- struct{}{}
	}
	go run(&f.sender, send)
	go run(&f.receiver, receive)
	<-done
	<-done
	note(j.record, &j.flows, f)
	return f
}

func (j *job) send(ctx context.Context, f *flow, x transfer) error {
	w, err := j.on[f.src].Send(ctx, j.ticket, f.id, f.dst)
	if err != nil {
		return err
	}
	if x.lifetime == 0 {
		return j.writePayload(w, f, x)
	}
	deadline := time.AfterFunc(x.lifetime, func() { w.Abort(errOnPurpose.Error()) })
	if err = j.writePayload(w, f, x); !deadline.Stop() && err != nil {
		return errOnPurpose
	}
	return err
}

// A writer and a reader are a flow's ends: the client's, or a tunnel's sockets.
type (
	writer interface {
		io.WriteCloser
		Abort(reason string)
	}
	reader interface {
		io.Reader
		Abort(reason string)
		Confirm(context.Context) error
	}
)

func (j *job) writePayload(w writer, f *flow, x transfer) error {
	source := payload(f)
	buffer := make([]byte, min(cmp.Or(x.writeSize, j.chunk()), x.size))
	for sent := int64(0); sent < x.size && (x.size != endless || j.running()); {
		if x.senderQuits && sent >= x.size/2 {
			w.Abort(errOnPurpose.Error())
			return errOnPurpose
		}
		p := buffer[:min(int64(len(buffer)), x.size-sent)]
		source.Read(p)
		sent += int64(len(p))
		f.written = append(f.written, point{j.now(), sent})
		if _, err := w.Write(p); err != nil {
			return err
		}
		if x.writeSize > 0 {
			j.pause(writePause)
		}
	}
	f.size = f.written.total()
	return w.Close()
}

func (j *job) receive(ctx context.Context, f *flow, x transfer) error {
	var options []client.ReceiveOption
	if x.sync > 0 {
		options = append(options, client.ConfirmExplicitly)
	}
	r, err := j.on[f.dst].Receive(ctx, j.ticket, f.id, options...)
	if err != nil {
		return err
	}
	return j.readPayload(ctx, r, f, x)
}

func (j *job) readPayload(ctx context.Context, r reader, f *flow, x transfer) error {
	room := max(32<<10, min(j.chunk(), x.size))
	source := payload(f)
	got := make([]byte, room)
	want := make([]byte, room)
	var total, rested int64
	for lastRead := j.now(); ; {
		if from := j.now(); x.reads != nil && !x.reads(from) {
			// Thousands of readers may rest at once. In pause they would all contend for one channel, and stall this process.
			time.Sleep(tick)
			for j.running() && !x.reads(j.now()) {
				time.Sleep(tick)
			}
			f.rests = append(f.rests, span{from, j.now()})
		}
		began := j.now()
		into := got
		if x.readSize > 0 && j.portsFlooded() {
			into = got[:x.readSize]
		}
		n, err := r.Read(into)
		if n > 0 {
			total = total + int64(n)
			lastRead = began
			f.read = append(f.read, point{j.now(), total})
			source.Read(want[:n])
			f.garbled = f.garbled || !bytes.Equal(got[:n], want[:n])
		}
		switch {
		case err == io.EOF && x.sync > 0:
			time.Sleep(x.sync)
			f.taken = j.now()
			return r.Confirm(ctx)
		case err != nil:
			f.taken = lastRead
			if err == io.EOF {
				return nil
			}
			return err
		case x.receiverQuits && total >= x.size/2 && total < x.size:
			r.Abort(errOnPurpose.Error())
			return errOnPurpose
		case x.rest > 0 && total-rested >= 64<<10:
			from := j.now()
			time.Sleep(x.rest)
			f.rests = append(f.rests, span{from, j.now()})
			rested = total
		}
	}
}
