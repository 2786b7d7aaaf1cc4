package note

import "testing"

type facts struct {
	Epoch uint64 `json:"epoch"`
}

func TestOnlyAWholeNoteOfThisVersionGivesFacts(t *testing.T) {
	for text, want := range map[string]uint64{
		`{"version":2,"facts":{"epoch":18446744073709551615}}`: 1<<64 - 1,
		`{"version":2,"facts":{"epoch":7,"later":true}}`:       7,
		`{"version":3,"facts":{"epoch":7}}`:                    0,
		`{"facts":{"epoch":7}}`:                                0,
		`{"version":2,"facts":{"epoch":7`:                      0,
		``:                                                     0,
	} {
		if got, err := Decode[facts]([]byte(text)); got.Epoch != want || (err == nil) != (want != 0) {
			t.Errorf("%s gives %v and %v, want %d", text, got, err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(facts{7}))
	f.Fuzz(func(t *testing.T, text []byte) {
		first, _ := Decode[facts](text)
		if second, err := Decode[facts](Encode(first)); err != nil || second != first {
			t.Errorf("%v came back as %v: %v", first, second, err)
		}
	})
}
