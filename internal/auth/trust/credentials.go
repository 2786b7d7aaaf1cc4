package trust

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/shufflefair/shufflefair/internal/sys/durable"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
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

// Write puts the credentials in dir, with the secrets readable by their owner alone. It syncs nothing.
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

// Save is like Write, but a crash leaves each file whole, and node.pem is the last to appear.
func (c Credentials) Save(dir string) error { return c.replace(dir, Credentials{}) }

// replace changes, from old to c, the files in dir that differ. A crash at any point leaves each file whole, and the
// roots go first, since a certificate may depend on them.
func (c Credentials) replace(dir string, old Credentials) error {
	for _, file := range []struct {
		name      string
		text, old []byte
		mode      fs.FileMode
	}{{RootsFile, c.Roots, old.Roots, 0o644}, {AuthorityFile, c.Authority, old.Authority, 0o600}, {NodeFile, c.Node, old.Node, 0o600}} {
		if !bytes.Equal(file.text, file.old) {
			if err := durable.WriteFile(filepath.Join(dir, file.name), file.text, file.mode); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c Credentials) equal(other Credentials) bool {
	return bytes.Equal(c.Roots, other.Roots) && bytes.Equal(c.Node, other.Node) && bytes.Equal(c.Authority, other.Authority)
}

func readCredentials(dir string) (c Credentials, err error) {
	c.Roots, err = textfile.Read(filepath.Join(dir, RootsFile))
	if err != nil {
		return c, err
	}
	c.Node, err = textfile.Read(filepath.Join(dir, NodeFile))
	if err != nil {
		return c, err
	}
	c.Authority, err = textfile.Read(filepath.Join(dir, AuthorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	return c, err
}

// A keyring is Credentials, parsed and checked.
type keyring struct {
	text          Credentials
	id            Identity
	cert          tls.Certificate
	key           *ecdsa.PrivateKey
	roots         []*x509.Certificate
	pool          *x509.CertPool
	authority     *Authority // nil on an agent
	recoveryToken TokenHash
	tickets       ticketKeys
	pass          func() string
	sessions      sessions
}

func (c Credentials) parse() (k *keyring, err error) {
	k = &keyring{text: c}
	k.pass = sync.OnceValue(k.makePass)
	rand.Read(k.sessions.ticketKey[:])
	k.roots, err = parseRoots(c.Roots)
	if err != nil {
		return nil, err
	}
	k.pool = poolOf(k.roots)
	k.cert, k.key, err = parsePair(c.Node)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", NodeFile, err)
	}
	k.id, err = verify(k.cert.Leaf, k.pool)
	if err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", NodeFile, RootsFile, err)
	}
	if k.id.Role == Agent {
		return k, nil
	}
	k.authority, err = ParseAuthority(c.Authority)
	if err != nil {
		return nil, fmt.Errorf("%s, which a coordinator needs: %w", AuthorityFile, err)
	}
	if !k.trusts(k.authority.cert) {
		return nil, fmt.Errorf("%s is not one of the authorities in %s", AuthorityFile, RootsFile)
	}
	k.recoveryToken = HashToken(k.authority.RecoveryToken())
	return k, nil
}

// verify says whom cert names, if a trusted authority signed it and it has not expired.
func verify(cert *x509.Certificate, trusted *x509.CertPool) (Identity, error) {
	id, err := identify(cert)
	if err != nil {
		return id, err
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: trusted}); err != nil {
		return id, fmt.Errorf("the certificate of %v in cluster %q is expired or from another authority: %w", id, id.Cluster, err)
	}
	return id, nil
}
