package config

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestPortRatesReadAsTheyAreWritten(t *testing.T) {
	for _, text := range []string{"0", "5Gbps", "40%", "0.1%", "7%", "100%"} {
		var p PortRate
		if err := p.Set(text); err != nil || p.String() != text {
			t.Errorf("%s is read as %v, with %v", text, p, err)
		}
	}
	for _, text := range []string{"", "5", "0.4", "101%", "-1%", "NaN%", "-5Gbps", "InfGbps", "5GB"} {
		if p := new(PortRate); p.Set(text) == nil {
			t.Errorf("%q is read as %v", text, p)
		}
	}
}

func TestAnOwnerMayHaveAnUrgency(t *testing.T) {
	if tenant, urgency, err := CutUrgency("data/etl:background"); tenant != "data/etl" || urgency != coflow.Background || err != nil {
		t.Errorf("got %q, %v and %v", tenant, urgency, err)
	}
	if (InPlace{Users: map[string]string{"spark": "etl:soon"}}).check(nil) == nil {
		t.Error("an unknown urgency passes")
	}
}
