package cli

import (
	"strings"
	"testing"
)

// ZO11.
func TestAByteOrderMarkIsNoPartOfAPolicy(t *testing.T) {
	for saved, want := range map[string]string{"\xef\xbb\xbf\r\n": "", "\xff\xfe": "", "\xef\xbb\xbf[a]": "[a]", "\xff\xfe[\x00a\x00]\x00": "[a]"} {
		if text, err := readPolicy(strings.NewReader(saved), "-"); text != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q and %v", saved, text, err)
		}
	}
}
