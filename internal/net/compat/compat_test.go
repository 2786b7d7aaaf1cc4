package compat

import (
	"errors"
	"strings"
	"testing"
)

func TestBothEndsPickTheNewestCommonProtocol(t *testing.T) {
	for _, c := range []struct {
		a, b string
		want Protocol
	}{
		{"8", "8", 8}, {"8", "8-9", 8}, {"8-9", "8-9", 9}, {"8-9", "9-10", 9},
		{"8", "9-10", 0}, {"8-9", "10-11", 0}, {"8", "", 0}, {"", "", 0}, {"9-8", "8-9", 0}, {"8-264", "8", 0},
	} {
		a := ParseRange(c.a)
		b := ParseRange(c.b)
		for _, ends := range [][2]Range{{a, b}, {b, a}} {
			if got, ok := ends[0].Common(ends[1]); ok != (c.want != 0) || ok && got != c.want {
				t.Errorf("%v and %v agree on %d (%v), want %d", ends[0], ends[1], got, ok, c.want)
			}
		}
	}
}

func TestARefusalNamesTheEndToUpgrade(t *testing.T) {
	for theirs, older := range map[Range]string{{Newest + 1, Newest + 2}: "near", {Oldest - 2, Oldest - 1}: "far", {}: "far"} {
		_, err := Agree("near", "far", theirs)
		if !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), "upgrade "+older) {
			t.Errorf("against %v the error is %v, and should say to upgrade %s", theirs, err, older)
		}
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("8-9")
	f.Fuzz(func(t *testing.T, text string) {
		r := ParseRange(text)
		if ParseRange(r.String()) != r || RangeOf(r.Bytes()) != r {
			t.Errorf("%q gives %v, which does not survive its encodings", text, r)
		}
	})
}
