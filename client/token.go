package client

import (
	"os"
	"strings"
	"sync"
	"time"
)

func fixed(token string) func() string { return func() string { return token } }

// TokenFile reads a token for Config.CurrentToken, and again when it is a second old, so it follows a file that is
// replaced as Kubernetes does with a service account's. While the file is missing or empty, the last token stays in use.
func TokenFile(path string) (func() string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	token := strings.TrimSpace(string(text))
	readAt := time.Now()
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) >= time.Second {
			readAt = time.Now()
			text, _ := os.ReadFile(path)
			if fresh := strings.TrimSpace(string(text)); fresh != "" {
				token = fresh
			}
		}
		return token
	}, nil
}
