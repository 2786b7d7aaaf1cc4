package trust

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// An authority is replaced in three steps, so that no node is ever shown a signature that it cannot check:
// Trust the new one, SignWith it, and Retire the old one. Each is done on every coordinator, and agents follow by renewing.

var errNotCoordinator = errors.New("only a coordinator holds the cluster's authority: run this on one")

// Authority is the one with which a coordinator signs.
func (n *Node) Authority() (*Authority, error) {
	if a := n.current().authority; a != nil {
		return a, nil
	}
	return nil, errNotCoordinator
}

// Lineage tells this cluster from others of the same name, and no rotation changes it. It is the hash of the cluster's
// first authority, which each later one bears as the serial number of its subject.
func (n *Node) Lineage() []byte {
	root := n.current().roots[0]
	if first, err := hex.DecodeString(root.Subject.SerialNumber); err == nil && len(first) == sha256.Size {
		return first
	}
	sum := sha256.Sum256(certificatePEM(root.Raw))
	return sum[:]
}

// NextAuthority generates an authority that can replace this cluster's.
func (n *Node) NextAuthority() (*Authority, error) {
	return newAuthority(n.Identity().Cluster, hex.EncodeToString(n.Lineage()))
}

// Trust adds an authority to those whose signatures a coordinator accepts.
func (n *Node) Trust(a *Authority) error {
	k := n.current()
	switch {
	case k.authority == nil:
		return errNotCoordinator
	case a.Cluster() != k.id.Cluster:
		return fmt.Errorf("that authority is of cluster %q, and this is %q", a.Cluster(), k.id.Cluster)
	case k.trusts(a.cert):
		return nil
	}
	roots := fmt.Appendf(nil, "%s\n%s", bytes.TrimSpace(k.text.Roots), a.PEM()) // The file may lack its last newline.
	return n.install(k, Credentials{roots, k.text.Node, k.text.Authority})
}

// SignWith makes a coordinator sign certificates and tickets with the given authority. The coordinator's own certificate
// changes at its next Renew.
func (n *Node) SignWith(a *Authority) error {
	k := n.current()
	switch {
	case k.authority == nil:
		return errNotCoordinator
	case !k.trusts(a.cert):
		return fmt.Errorf("authority %s is not trusted yet: every node must trust it before any signs with it", a.Name())
	}
	return n.install(k, Credentials{k.text.Roots, k.text.Node, a.Secret()})
}

// Retire makes a coordinator trust only the authority with which it signs.
func (n *Node) Retire() error {
	k := n.current()
	if k.authority == nil {
		return errNotCoordinator
	}
	return n.install(k, Credentials{k.authority.PEM(), k.text.Node, k.text.Authority})
}

func (k *keyring) trusts(root *x509.Certificate) bool {
	return slices.ContainsFunc(k.roots, root.Equal)
}
