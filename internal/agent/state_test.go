package agent

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestStateOpensUnlessItsFormatIsNewer(t *testing.T) {
	settings := must(json.Marshal(coflow.DefaultSettings()))
	for format, opens := range map[string]bool{"": true, `"Format":1,`: true, `"Format":2,`: false} {
		s, err := parseState(fmt.Appendf(nil, `{%s"Capacity":1000,"Settings":%s,"Secrets":["a"]}`, format, settings))
		if opens != (err == nil) || opens && len(s.Secrets) != 1 {
			t.Errorf("with %q it has the secrets %q: %v", format, s.Secrets, err)
		}
	}
}

func TestSavedStateNamesItsFormat(t *testing.T) {
	b := newTestbed(t, 1)
	b.eventually("the state was saved with its format", func() bool {
		text, _ := os.ReadFile(b.agents[0].statePath()) // It may be yet to come.
		s, err := parseState(text)
		return err == nil && s.Format == stateFormat
	})
}
