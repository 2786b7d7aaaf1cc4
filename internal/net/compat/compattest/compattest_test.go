package compattest

import (
	"encoding/json"
	"testing"
)

// checkAs reads a sample that was made of the fields Size and Name as some other type.
func checkAs[T any]() error {
	old := Filled[struct {
		Size int
		Name string
	}]()
	encoded, _ := json.Marshal(old)
	encode := func(value T) []byte {
		text, _ := json.Marshal(value)
		return text
	}
	return check(sample{encoded, fieldsOf(old)}, encode, func(text []byte) (value T, err error) {
		err = json.Unmarshal(text, &value)
		return value, err
	})
}

func TestOnlyAChangeOfTheFormatFails(t *testing.T) {
	type grown struct {
		Extra, Size int
		Name        string
	}
	type renamedInGoOnly struct {
		Length int `json:"Size"`
		Name   string
	}
	type renamed struct {
		Length int
		Name   string
	}
	type swapped struct {
		Size string `json:"Name"`
		Name int    `json:"Size"`
	}
	for name, c := range map[string]struct {
		err   error
		fails bool
	}{
		"a new field":          {checkAs[grown](), false},
		"a rename in Go only":  {checkAs[renamedInGoOnly](), false},
		"a rename":             {checkAs[renamed](), true},
		"two fields exchanged": {checkAs[swapped](), true},
	} {
		if (c.err != nil) != c.fails {
			t.Errorf("%s gives the error %v", name, c.err)
		}
	}
}
