package trust

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// The files in a node's directory of credentials. A key shares a file with its certificate, so one rename replaces both.
const (
	RootsFile     = "ca.pem"
	NodeFile      = "node.pem"
	AuthorityFile = "authority.pem"
)

// Credentials are all that one node knows, as PEM text.
type Credentials struct {
	Roots     []byte // the authorities that it trusts: one, or two during a rotation
	Node      []byte // its certificate and key
	Authority []byte // a coordinator's copy of the authority's certificate and key
}

// Write puts the credentials in dir, with the secrets readable by their owner alone.
func (c Credentials) Write(dir string) error {
	err := errors.Join(
		os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, RootsFile), c.Roots, 0o644),
		os.WriteFile(filepath.Join(dir, NodeFile), c.Node, 0o600))
	if err != nil || c.Authority == nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, AuthorityFile), c.Authority, 0o600)
}

func readCredentials(dir string) (c Credentials, err error) {
	if c.Roots, err = os.ReadFile(filepath.Join(dir, RootsFile)); err != nil {
		return c, err
	}
	if c.Node, err = os.ReadFile(filepath.Join(dir, NodeFile)); err != nil {
		return c, err
	}
	if c.Authority, err = os.ReadFile(filepath.Join(dir, AuthorityFile)); errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	return c, err
}

// A keyring is Credentials, parsed and checked.
type keyring struct {
	text      Credentials
	id        Identity
	cert      tls.Certificate
	roots     []*x509.Certificate
	pool      *x509.CertPool
	authority *Authority // nil on an agent
	tickets   ticketKeys
}

func (c Credentials) parse() (k *keyring, err error) {
	k = &keyring{text: c}
	if k.roots, err = parseRoots(c.Roots); err != nil {
		return nil, err
	}
	k.pool = poolOf(k.roots)
	if k.cert, err = tls.X509KeyPair(c.Node, c.Node); err != nil {
		return nil, fmt.Errorf("%s must hold a certificate and its key: %w", NodeFile, err)
	}
	if k.id, err = k.verify(k.cert.Leaf); err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", NodeFile, RootsFile, err)
	}
	if k.id.Role == Coordinator {
		k.authority, err = parseAuthority(c.Authority, k.pool)
	}
	return k, err
}

func parseAuthority(text []byte, trusted *x509.CertPool) (*Authority, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("a coordinator needs %s, with the authority's certificate and key: %w", AuthorityFile, err)
	}
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: trusted}); err != nil || !ok || !pair.Leaf.IsCA || len(pair.Leaf.Subject.Organization) != 1 {
		return nil, fmt.Errorf("%s is not one of the authorities in %s", AuthorityFile, RootsFile)
	}
	return &Authority{pair.Leaf, key}, nil
}

// verify says whom cert names, if a trusted authority signed it and it has not expired.
func (k *keyring) verify(cert *x509.Certificate) (Identity, error) {
	id, err := identify(cert)
	if err != nil {
		return id, err
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: k.pool}); err != nil {
		return id, fmt.Errorf("the certificate of %v in cluster %q is expired or from another authority: %w", id, id.Cluster, err)
	}
	return id, nil
}
