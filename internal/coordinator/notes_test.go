package coordinator

import "testing"

func TestNotesOfBothVersionsOpen(t *testing.T) {
	for text, want := range map[string]formedFacts{
		"This coordinator has been part of a cluster, in epoch 17.\n":                                    {17, 0},
		"This coordinator has been part of a cluster, in epoch 17.\nIt has led that alone, in term 3.\n": {17, 3},
		`{"version":2,"facts":{"epoch":17,"lone_term":3}}`:                                               {17, 3},
		`{"version":2,"facts":{"epoch":17`:                                                               {},
	} {
		if got := decodeFormed([]byte(text)); got != want {
			t.Errorf("%q gives %+v, want %+v", text, got, want)
		}
	}
	for text, want := range map[string]numbersFacts{
		"Hosts have had numbers below 9, and tenants below 4.\n": {9, 4},
		`{"version":2,"facts":{"next_host":9,"next_tenant":4}}`:  {9, 4},
		"Hosts have had numbers below 9":                         {},
	} {
		if got := decodeNumbers([]byte(text)); got != want {
			t.Errorf("%q gives %+v, want %+v", text, got, want)
		}
	}
}
