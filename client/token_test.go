package client

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestATokenFileIsFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		if _, err := TokenFile(path); err == nil {
			t.Error("a missing file was taken")
		}
		_ = os.WriteFile(path, []byte("first\n"), 0o600)
		current, _ := TokenFile(path)
		for _, step := range [][2]string{{"", "first"}, {"second\n", "second"}} {
			_ = os.WriteFile(path, []byte(step[0]), 0o600)
			time.Sleep(time.Second)
			if got := current(); got != step[1] {
				t.Errorf("with %q in the file the token is %q", step[0], got)
			}
		}
	})
}

func TestATokenFileGivesItsTokenOrACauseThatHidesIt(t *testing.T) {
	const token = "sf_ABCDEFGHIJKLMNOPQRSTUVWXYZ234567ABCDEFGH"
	check := func(err error, cause string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), token) {
			t.Errorf("got %v, want %q and no token", err, cause)
		}
	}
	path := filepath.Join(t.TempDir(), "token")
	for text, cause := range map[string]string{
		token:                       "",
		"\uFEFF" + token + "\r\n":   "",
		"\n":                        "is empty",
		"# etl\n" + token + "\n":    "several lines",
		token + "\n" + token + "\n": "several lines",
		"“" + token + "”":           "characters",
	} {
		_ = os.WriteFile(path, []byte(text), 0o600)
		if current, err := TokenFile(path); cause != "" {
			check(err, cause)
		} else if err != nil || current() != token {
			t.Errorf("%q was not read: %v", text, err)
		}
	}
	_, err := TokenFile(token)
	check(err, "name of a file")
	_, err = New(Config{Agent: "agent.sock", Token: "Bearer " + token})
	check(err, "several lines or words")
}
