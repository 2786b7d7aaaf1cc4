package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
)

// ZO11.
func TestAByteOrderMarkIsNoPartOfAPolicy(t *testing.T) {
	for saved, want := range map[string]string{"\xef\xbb\xbf\r\n": "", "\xff\xfe": "", "\xef\xbb\xbf[a]": "[a]", "\xff\xfe[\x00a\x00]\x00": "[a]"} {
		if text, err := readPolicy(strings.NewReader(saved), "-"); text != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q and %v", saved, text, err)
		}
	}
}

// XA6.
func TestAnExportLeadsBackPastASlowHost(t *testing.T) {
	c := coordinatortest.New(t, 1)
	run := func(line, input string) string {
		t.Helper()
		var out, errs bytes.Buffer
		args := append(strings.Fields(line), "--config", c.File(), "--token-file", c.Layout.AdminToken())
		if code := Run(t.Context(), args, strings.NewReader(input), &out, &errs); code != exitOK {
			t.Fatalf("%q exited with %d: %s", line, code, &errs)
		}
		return out.String()
	}
	run("tenant set ads --min 5Mbps", "")
	run("host set h0 --capacity 2Mbps", "")
	saved := run("export", "")
	run("tenant set ads --min 0", "")
	run("apply -f - --prune", saved)
	if got := run("export", ""); got != saved {
		t.Errorf("the policy is\n%s\nwant\n%s", got, saved)
	}
}
