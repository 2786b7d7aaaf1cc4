package config

import (
	"reflect"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestAJoiningHostGetsEveryKeyOfInPlace(t *testing.T) {
	c := Default("prod")
	c.InPlace.Users = map[string]string{"ann": "ads"}
	for _, field := range reflect.ValueOf(&c.InPlace).Elem().Fields() {
		for _, value := range []any{"text", []string{"text"}, uint16(1), 1, true, compattest.Filled[Ports]()} {
			if field.Type() == reflect.TypeOf(value) {
				field.Set(reflect.ValueOf(value))
			}
		}
	}
	if got := c.ForJoiningHost(Host{}, coflow.DefaultSettings()).InPlace; !reflect.DeepEqual(got, c.InPlace) {
		t.Errorf("got %+v, want %+v: add the key to agentKeys", got, c.InPlace)
	}
}

// OC1
func TestJoiningAnewNeverTurnsEncryptionOff(t *testing.T) {
	earlier := Default("prod")
	earlier.EncryptPayload = true
	given := Default("prod").ForJoiningHost(Host{}, coflow.DefaultSettings())
	if kept := given.KeepOwn(earlier, earlier); !given.EncryptPayload || len(kept) != 1 {
		t.Errorf("it kept %q", kept)
	}
}
