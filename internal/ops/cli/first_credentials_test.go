package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFirstCredentialsNeverReplaceRenewedOnes(t *testing.T) {
	secret, volume := t.TempDir(), t.TempDir()
	first := filepath.Join(secret, "coordinator-1.pem")
	const want = "the first"
	for _, given := range []string{want, "a later Secret's"} {
		for _, name := range []string{"ca.pem", "authority.pem", "coordinator-1.pem"} {
			os.WriteFile(filepath.Join(secret, name), []byte(given), 0o600)
		}
		if err := takeFirstCredentials(first, volume); err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"ca.pem", "authority.pem", "node.pem"} {
			if got, _ := os.ReadFile(filepath.Join(volume, name)); string(got) != want {
				t.Errorf("%s holds %q, want %q", name, got, want)
			}
		}
	}
}
