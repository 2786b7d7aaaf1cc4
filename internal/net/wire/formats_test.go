package wire

import (
	"bytes"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func pinControl[M controlMessage](t *testing.T, name string, example M) {
	compattest.Pin(t, name, example, func(m M) []byte { return m.Append(nil) }, func(encoded []byte) (M, error) {
		m := emptyLike(example).(M)
		return m, m.Decode(encoded)
	})
}

// A withPayload is a frame's header and the payload that follows it.
type withPayload[M any] struct {
	Header  M
	Payload []byte
}

func pinFrame[M any, P interface {
	*M
	framed
}](t *testing.T, name string, example M, payload []byte) {
	encode := func(frame withPayload[M]) []byte { return frameOf(P(&frame.Header), frame.Payload) }
	compattest.Pin(t, name, withPayload[M]{example, payload}, encode, func(encoded []byte) (frame withPayload[M], err error) {
		frame.Payload, err = readInto(P(&frame.Header), encoded)
		return frame, err
	})
}

func TestControlFormatsArePinned(t *testing.T) {
	lease := compattest.Filled[*Lease]()
	lease.Settings.Policy = coflow.Aalo
	lease.Settings.Slice = 0.2
	lease.Settings.Lease = coflow.DefaultSettings().Lease
	lease.Settings.Mode = coflow.Observe
	pinControl(t, "lease", lease)
	pinControl(t, "report", compattest.Filled[*Report]())
	pinControl(t, "leadership", compattest.Filled[*Leadership]())
	pinControl(t, "hello", compattest.Filled[*Hello]())
	pinControl(t, "directory", compattest.Filled[*Directory]())
	pinControl(t, "page", compattest.Filled[*Page]())
	pinControl(t, "call", compattest.Filled[*Call]())

	encode := func(body []byte) []byte {
		return AppendFrame(nil, body[0], func(dst []byte) []byte { return append(dst, body[1:]...) })
	}
	compattest.Pin(t, "control-frame", []byte("\x07body"), encode, func(encoded []byte) ([]byte, error) {
		frameType, body, err := NewFrameReader(bytes.NewReader(encoded), len(encoded)).Next()
		return append([]byte{frameType}, body...), err
	})
}

func TestDataPathFormatsArePinned(t *testing.T) {
	open := someOpen
	open.Echo++ // No two of its fields may be equal.
	data := someData
	data.Protocol = open.Protocol
	pinFrame(t, "peer-open", open, nil)
	pinFrame(t, "peer-resume", someResume, nil)
	pinFrame(t, "peer-data", data, somePayload)
	local := compattest.Filled[Local]()
	local.Op = OpData
	local.Start = Resumed
	local.Cause = Aborted
	pinFrame(t, "local", local, somePayload)

	encode := func(g Greeting) []byte { return g.AppendFrame(nil) }
	compattest.Pin(t, "greeting", compattest.Filled[Greeting](), encode, func(encoded []byte) (g Greeting, err error) {
		_, err = g.ReadFrame(bytes.NewReader(encoded))
		return g, err
	})
}

func TestNumbersArePinned(t *testing.T) {
	compattest.PinNumbers(t, 1, Open, Ask, Data, Return, AbortSend, Detour)
	compattest.PinNumbers(t, 8, Inquire, Resume, Credit, Ack, Done, AbortReceive, Reopen, Hangup, Keep, Kept, Invite)
	compattest.PinNumbers(t, 1, OpSend, OpReceive, OpListen, OpReconfirm, OpData, OpEnd, OpFlush, OpTaken, OpConfirm, OpAbort,
		OpWant, OpRewind, OpOffer, OpClosed, OpForget, OpReading, OpMet, OpClaimed, OpPassedOn, OpMissing)
	compattest.PinNumbers(t, 0, Fresh, Resumed, Offered)
	compattest.PinNumbers(t, 1, Denied, UnknownHost, Draining, Duplicate, NotSealed, CoflowEnded, Overloaded, Aborted, PeerLost, AgentLost, Violation)
	compattest.PinNumbers(t, 0, Delivered, Begun, Failed)
	compattest.PinNumbers(t, 0, coflow.Unknown, coflow.Queued, coflow.Active, coflow.Complete, coflow.Cancelled, coflow.Failed, coflow.Unverified, coflow.Forgotten)
	compattest.PinNumbers(t, 1, coflow.Enforce, coflow.Observe)
	compattest.PinNumbers(t, 0, coflow.Default, coflow.Fair, coflow.Aalo, coflow.NCDRF, coflow.AaloStrict)
	for bit, flag := range []Flags{Fin, More, HadReader, Stalled, Reading, Resting, Probe, Recall, Shared, Noisy, CPUStarved} {
		if flag != 1<<bit {
			t.Errorf("the flag that was bit %d is now %#x", bit, flag)
		}
	}
}
