package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
)

func refusalOf(t *testing.T, line string) string {
	t.Helper()
	var stderr strings.Builder
	if code := Run(t.Context(), strings.Fields(line), nil, io.Discard, &stderr); code != exitUsage {
		t.Errorf("%s: exit %d: %s", line, code, &stderr)
	}
	return stderr.String()
}

func TestAmbiguousNumbersAreRefusedWithTheCause(t *testing.T) {
	for line, cause := range map[string]string{
		"seal x --flows 010":           "leading zero",
		"send --to h1 --flow 008":      "leading zero",
		"workload peak --hosts 016":    "leading zero",
		"token invite --valid-for -1h": "negative",
	} {
		if got := refusalOf(t, line); !strings.Contains(got, cause) {
			t.Errorf("%s: %s", line, got)
		}
	}
	if Run(t.Context(), strings.Fields("workload lone --hosts 04 --seed 100"), nil, io.Discard, io.Discard) != exitOK {
		t.Error("a number with only one reading is refused")
	}
}

func TestNoErrorRepeatsASecretThatWasTypedInTheWrongPlace(t *testing.T) {
	body := strings.TrimPrefix(trust.NewToken(), "sf_")
	for _, secret := range []string{"sf_" + body, "sft1" + body + "-" + body, "eyJhbGciOiJFUzI1NiJ9.eyJzdWIiOiJhIn0." + body} {
		for _, line := range []string{"", "status ", "status --config ", "status --timeout ", "status --coordinators c0:7400 --ca ", "sim "} {
			if got := refusalOf(t, line+secret); strings.Contains(got, body) || !strings.Contains(got, "[a secret]") {
				t.Errorf("%sSECRET: %s", line, got)
			}
		}
	}
}
