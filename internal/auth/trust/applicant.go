package trust

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"

	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// ApplicantFile holds the key of a join that has not finished.
const ApplicantFile = "applicant.pem"

// SavedApplicant returns the key of the unfinished join in dir, or else saves a new one. The cluster answers a repeated join
// only for the same key. A key that has served in a certificate is never used again, since it may have leaked.
func SavedApplicant(dir string) (Applicant, error) {
	path := filepath.Join(dir, ApplicantFile)
	saved, _ := os.ReadFile(path) // Most joins find neither file.
	certified, _ := os.ReadFile(filepath.Join(dir, NodeFile))
	if block, _ := pem.Decode(saved); block != nil && !bytes.Contains(certified, saved) {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, usable := parsed.(*ecdsa.PrivateKey); usable {
			return Applicant{key}, nil
		}
	}
	a := NewApplicant()
	return a, durable.WriteFile(path, keyPEM(a.key), 0o600)
}
