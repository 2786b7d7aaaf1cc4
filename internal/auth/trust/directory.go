package trust

import (
	"crypto"
	"crypto/x509"
	"encoding/base64"
	"slices"
)

const directoryLabel = "shufflefair directory"

// SignDirectory vouches for an encoded directory. Only a coordinator can. The signature is deterministic (RFC 6979), so
// all members make the same one, and a new leader has nothing to send again.
func (n *Node) SignDirectory(encoded []byte) (signature string, err error) {
	authority := n.current().authority
	if authority == nil {
		return "", errNotCoordinator
	}
	raw, err := authority.key.Sign(nil, digest(directoryLabel, encoded), crypto.SHA256)
	return base64.RawStdEncoding.EncodeToString(raw), err
}

// IsSignedDirectory reports whether a coordinator of this cluster has vouched for an encoded directory.
func (n *Node) IsSignedDirectory(encoded []byte, signature string) bool {
	raw, err := base64.RawStdEncoding.DecodeString(signature)
	return err == nil && slices.ContainsFunc(n.current().roots, func(root *x509.Certificate) bool {
		return signedBy(root, directoryLabel, encoded, raw)
	})
}
