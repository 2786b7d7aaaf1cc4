package client

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/textfile"
)

func fixed(token string) func() string { return func() string { return token } }

// TokenFile reads a token for Config.CurrentToken, and again when it is a second old, so it follows a file that is
// replaced as Kubernetes does with a service account's. While the file holds no token, the last one stays in use.
func TokenFile(path string) (func() string, error) {
	token, err := readSecret(path)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	readAt := time.Now()
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) >= time.Second {
			readAt = time.Now()
			if fresh, err := readSecret(path); err == nil {
				token = fresh
			}
		}
		return token
	}, nil
}

var (
	startOfSecret = regexp.MustCompile(`^(sf_|sft1|eyJ)[\w-]{16}`) // a token, a ticket or a JWT
	notASCII      = regexp.MustCompile(`[^\s!-~]`)
)

func readSecret(path string) (string, error) {
	text, err := textfile.Read(path)
	if err != nil && startOfSecret.MatchString(path) {
		return "", errors.New("that is the secret itself: give the name of a file that holds it")
	} else if err != nil {
		return "", err
	}
	return secretIn(string(text), path)
}

// secretIn returns the one word of a text. Its errors quote none of the text.
func secretIn(text, source string) (string, error) {
	switch words := strings.Fields(text); {
	case len(words) == 0:
		return "", fmt.Errorf("%s is empty", source)
	case notASCII.MatchString(text):
		return "", fmt.Errorf("%s has characters that no token or ticket has", source)
	case len(words) > 1:
		return "", fmt.Errorf("%s has several lines or words: leave only the secret in it", source)
	default:
		return words[0], nil
	}
}
