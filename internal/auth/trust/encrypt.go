package trust

import (
	"crypto/ecdsa"
	"crypto/hpke"
)

// An agent may have to leave a job's token to its successor. It encrypts that to the cluster's authorities, by RFC 9180, so
// that only a coordinator can read it.

const (
	encryptedTokenLabel = "shufflefair token"
	// maxCopies bounds the work of decrypting. A rotation has two authorities.
	maxCopies = 4
)

// EncryptToken returns a copy of a token for each authority that this node trusts.
func (n *Node) EncryptToken(token string) (copies [][]byte) {
	for _, root := range n.current().roots {
		if key, ok := root.PublicKey.(*ecdsa.PublicKey); ok {
			if encrypted, err := encryptTo(key, token); err == nil {
				copies = append(copies, encrypted)
			}
		}
	}
	return copies
}

func encryptTo(key *ecdsa.PublicKey, token string) ([]byte, error) {
	point, err := key.ECDH()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPublicKey(point)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(encryptedTokenLabel), []byte(token))
}

// DecryptToken reads the copy that is for this coordinator's authority.
func (n *Node) DecryptToken(copies [][]byte) (token string, ok bool) {
	authority := n.current().authority
	if authority == nil {
		return "", false
	}
	scalar, err := authority.key.ECDH()
	if err != nil {
		return "", false
	}
	recipient, err := hpke.NewDHKEMPrivateKey(scalar)
	if err != nil {
		return "", false
	}
	for _, encrypted := range copies[:min(len(copies), maxCopies)] {
		if plain, err := hpke.Open(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(encryptedTokenLabel), encrypted); err == nil {
			return string(plain), true
		}
	}
	return "", false
}
