package wire

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

type controlMessage interface {
	Append([]byte) []byte
	Decode([]byte) error
}

// fullControlMessages returns one message of each type, with every field set.
func fullControlMessages() []controlMessage {
	lease := new(Lease)
	all := []controlMessage{new(Report), lease, new(Leadership), new(Hello), new(Offer), new(Directory), new(Page)}
	for _, m := range all {
		setEveryField(reflect.ValueOf(m).Elem(), new(int))
	}
	lease.Settings.Policy = coflow.Aalo
	lease.Settings.Slice = 0.2
	lease.Settings.Lease = coflow.DefaultSettings().Lease
	lease.Settings.Mode = coflow.Observe
	return all
}

// setEveryField uses rising values, so that two fields that were swapped differ and ranges are in order.
func setEveryField(v reflect.Value, count *int) {
	*count += 2
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			setEveryField(v.Field(i), count)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			setEveryField(v.Index(i), count)
		}
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(string(make([]byte, 10**count))) // long enough for lengths of two bytes
	default:
		v.Set(reflect.ValueOf(*count | 1).Convert(v.Type()))
	}
}

func emptyLike(m controlMessage) controlMessage {
	return reflect.New(reflect.TypeOf(m).Elem()).Interface().(controlMessage)
}

func TestEveryControlFieldIsEncoded(t *testing.T) {
	for _, sent := range fullControlMessages() {
		got := emptyLike(sent)
		if err := got.Decode(sent.Append(nil)); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%T: a new field must be added to its walk method, or to pack and unpack\nsent %+v\ngot  %+v\nerror %v", sent, sent, got, err)
		}
	}
}

func TestDecodingLeavesNothingOfTheLastMessage(t *testing.T) {
	full := fullControlMessages()
	sparse := []controlMessage{
		&Report{Coflows: []HostCoflow{{}}, Acks: []Acked{}, Marks: []Watermark{}, Shares: []Share{}, Crossings: []Crossing{}, Tallies: []CoflowTally{}},
		&Lease{
			Settings: coflow.DefaultSettings(), Tenants: []TenantTerms{{}}, Coflows: []CoflowTerms{{}}, SavedAcks: []coflow.FlowKey{},
			Sealed: []Sealed{{Seal: coflow.Seal{Flows: coflow.FlowSet{}, Attempts: coflow.NamedAttempts{}}}}, Ended: []Ended{}, Closed: []Closed{}, AckRates: []AckRate{},
			Missing: []coflow.Host{}, Uplink: []UplinkShare{},
		},
	}
	for i, sent := range sparse {
		if err := full[i].Decode(sent.Append(nil)); err != nil || !reflect.DeepEqual(full[i], sent) {
			t.Errorf("sent %+v\ngot  %+v\nerror %v", sent, full[i], err)
		}
	}
}

func TestSetSharesNoList(t *testing.T) {
	from := fullControlMessages()[1].(*Lease)
	copied := new(Lease)
	copied.Set(from)
	for field, v := range reflect.ValueOf(from).Elem().Fields() {
		if field.Type.Kind() == reflect.Slice {
			v.Clear()
		}
	}
	if want := fullControlMessages()[1]; !reflect.DeepEqual(copied, want) {
		t.Errorf("got  %+v\nwant %+v", copied, want)
	}
}

func TestFieldsOfALaterVersionAreSkipped(t *testing.T) {
	later := func(b []byte) []byte {
		b = protowire.AppendVarint(protowire.AppendTag(b, 14, protowire.VarintType), 7)
		return protowire.AppendString(protowire.AppendTag(b, 200, protowire.BytesType), "news")
	}
	ack := later(protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), 42))
	use := appendRow(nil, []uint64{0: 43, 40: 1e9})
	report := protowire.AppendBytes(protowire.AppendTag(nil, 9, protowire.BytesType), use)
	report = later(protowire.AppendBytes(protowire.AppendTag(report, 10, protowire.BytesType), ack))
	var got Report
	if err := got.Decode(report); err != nil || !reflect.DeepEqual(got, Report{Coflows: []HostCoflow{{Coflow: 43}}, Acks: []Acked{{Coflow: 42}}}) {
		t.Errorf("got %+v, error %v", got, err)
	}
}

func TestBadValuesAreRefused(t *testing.T) {
	valid := coflow.DefaultSettings()
	for name, m := range map[string]controlMessage{
		"NaN capacity":    &Report{Capacity: coflow.Rate(math.NaN())},
		"negative bytes":  &Report{Coflows: []HostCoflow{{Ports: [2]PortCoflow{{Bytes: -1}}}}},
		"negative mark":   &Report{Marks: []Watermark{{Bytes: -1}}},
		"huge bytes":      &Report{Ports: [2]PortTotals{{Moved: math.MaxInt64}}},
		"negative time":   &Report{SentAt: -1},
		"endless list":    &Report{Acks: make([]Acked, maxListLength+1)},
		"endless rows":    &Report{Coflows: make([]HostCoflow, maxListLength+1)},
		"NaN weight":      &Lease{Settings: valid, Tenants: []TenantTerms{{Weight: math.NaN()}}},
		"negative rate":   &Lease{Settings: valid, Coflows: []CoflowTerms{{Rates: [2]coflow.Rate{0, -1}}}},
		"infinite factor": &Lease{Settings: valid, Coflows: []CoflowTerms{{Factor: float32(math.Inf(1))}}},
		"no settings":     &Lease{},
		"backward seal":   &Lease{Settings: valid, Sealed: []Sealed{{Seal: coflow.Seal{Flows: coflow.FlowSet{{First: 2, End: 1}}}}}},
	} {
		if err := emptyLike(m).Decode(m.Append(nil)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error %v", name, err)
		}
	}
	wideHost := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), 1<<32)
	if err := new(Report).Decode(wideHost); !errors.Is(err, ErrMalformed) {
		t.Errorf("a host beyond 32 bits: error %v", err)
	}
}

func FuzzControlMessages(f *testing.F) {
	messages := fullControlMessages()
	for i, m := range messages {
		f.Add(uint8(i), m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, which uint8, input []byte) {
		first := emptyLike(messages[int(which)%len(messages)])
		if err := first.Decode(input); err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatalf("an error of the wrong kind: %v", err)
			}
			return
		}
		encoded := first.Append(nil)
		second := emptyLike(first)
		if err := second.Decode(encoded); err != nil || string(second.Append(nil)) != string(encoded) {
			t.Fatalf("accepted %+v, which came back as %+v, error %v", first, second, err)
		}
	})
}

// The lists are about as long as at peak.
func BenchmarkControlMessages(b *testing.B) {
	use := HostCoflow{Coflow: 1e6, Ports: [2]PortCoflow{{Bytes: coflow.GB, Largest: coflow.MB, Open: 4, Backlogged: 4, Finished: 1}}}
	for name, m := range map[string]controlMessage{
		"report": &Report{Coflows: slices.Repeat([]HostCoflow{use}, 40)},
		"lease": &Lease{
			Settings: coflow.DefaultSettings(), Tenants: slices.Repeat([]TenantTerms{{Tenant: 9, Weight: 3}}, 20),
			Coflows: slices.Repeat([]CoflowTerms{{Coflow: 1e6, Queue: 8, Factor: 3.3}}, 40),
		},
	} {
		buf := m.Append(nil)
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				buf = m.Append(buf[:0])
			}
			b.ReportMetric(float64(len(buf)), "bytes")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			for b.Loop() {
				if err := m.Decode(buf); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
