package trust

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// RenewalPeriod is the longest that a running node goes without asking whether its credentials should change.
const RenewalPeriod = 10 * time.Minute

// An Issuance is a coordinator's answer to a host that joins or renews its certificate. It holds no secret.
type Issuance struct {
	Roots       []byte // PEM
	Certificate []byte // DER; empty if the present one will do
}

// An Applicant is a fresh key that awaits its certificate. The private half never leaves the host.
type Applicant struct{ key *ecdsa.PrivateKey }

// NewApplicant generates the key.
func NewApplicant() Applicant { return Applicant{newKey()} }

// Key is the public half, to be certified.
func (a Applicant) Key() []byte {
	public, _ := a.key.PublicKey.Bytes() // The call fails only for a point off the curve.
	return public
}

// Credentials combines the key with the certificate and the roots that a coordinator has returned.
func (a Applicant) Credentials(g Issuance) Credentials {
	return Credentials{Roots: g.Roots, Node: append(certificatePEM(g.Certificate), keyPEM(a.key)...)}
}

// CheckKey says whether key could be an Applicant's.
func CheckKey(key []byte) error {
	_, err := parseKey(key)
	return err
}

func parseKey(key []byte) (*ecdsa.PublicKey, error) {
	public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), key)
	if err != nil {
		return nil, errors.New("the key to certify must be an uncompressed P-256 point")
	}
	return public, nil
}

// CertifyAgent issues a host a certificate for an Applicant's key. Only a coordinator can.
func (n *Node) CertifyAgent(name string, host coflow.Host, branch coflow.Branch, key []byte) (Issuance, error) {
	k := n.current()
	return k.issue(Identity{k.id.Cluster, Agent, name, host, branch}, key, nil)
}

func (k *keyring) issue(id Identity, key []byte, addresses []string) (Issuance, error) {
	if k.authority == nil {
		return Issuance{}, errNotCoordinator
	}
	public, err := parseKey(key)
	if err != nil {
		return Issuance{}, err
	}
	der, err := k.authority.certify(id, public, addresses)
	return Issuance{k.text.Roots, der}, err
}

// A Renewal is an agent's request for its next certificate. Replaying it gains nothing, as the new key stays on the host.
type Renewal struct {
	Certificate []byte // the present one, as DER
	Key         []byte // an Applicant's
	Signature   []byte // of Key, by the present key
	Now         bool   // even if the present certificate will do
}

const renewalLabel = "shufflefair renewal"

// AnswerRenewal renews an agent's certificate if that is due. The function member says whether the agent still belongs.
func (n *Node) AnswerRenewal(r Renewal, member func(Identity) bool) (Issuance, error) {
	k := n.current()
	cert, err := x509.ParseCertificate(r.Certificate)
	if err != nil {
		return Issuance{}, fmt.Errorf("%w: %w", ErrImpostor, err)
	}
	id, err := verify(cert, k.pool)
	switch {
	case err != nil:
		return Issuance{}, fmt.Errorf("%w: %w", ErrImpostor, err)
	case !signedBy(cert, renewalLabel, r.Key, r.Signature):
		return Issuance{}, fmt.Errorf("%w: it does not hold the key of %v", ErrImpostor, id)
	case id.Role != Agent || !member(id):
		return Issuance{}, fmt.Errorf("%w: %v is not one of the cluster's hosts", ErrImpostor, id)
	case !r.Now && !k.renewalDue(cert):
		return Issuance{Roots: k.text.Roots}, nil
	}
	return k.issue(id, r.Key, nil)
}

// renewalDue reports whether a certificate is half-way through its life, which leaves months to notice a failure, or was
// signed by another authority than the present one.
func (k *keyring) renewalDue(cert *x509.Certificate) bool {
	return time.Until(cert.NotAfter) < certificateLifetime/2 || k.authority != nil && cert.CheckSignatureFrom(k.authority.cert) != nil
}

// A Renewer carries an agent's Renewal to a coordinator's AnswerRenewal.
type Renewer func(context.Context, Renewal) (Issuance, error)

// Renew replaces this node's key and certificate if they are due, or if now is set. An agent asks for them, and also
// takes over the coordinator's list of authorities; a coordinator signs its own, and needs no Renewer.
// Connections that are open stay open.
func (n *Node) Renew(ctx context.Context, now bool, ask Renewer) error {
	k := n.current()
	applicant := NewApplicant()
	issued, err := k.requestCertificate(ctx, applicant, now, ask)
	if err != nil {
		return err
	}
	next := Credentials{issued.Roots, k.text.Node, k.text.Authority}
	if len(issued.Certificate) > 0 {
		next.Node = applicant.Credentials(issued).Node
		if k.id.Role == Agent {
			next.Node = append(next.Node, pem.EncodeToMemory(&pem.Block{Type: receiptBlock, Bytes: []byte(n.ReceiptSecret())})...)
		}
	}
	return n.install(k, next)
}

// CoverAddress replaces a coordinator's certificate if curl and browsers would refuse it at an address, which has no port.
func (n *Node) CoverAddress(address string) error {
	k := n.current()
	if address == "" || k.cert.Leaf.VerifyHostname(address) == nil || slices.Contains(k.addresses(), address) {
		return nil
	}
	applicant := NewApplicant()
	issued, err := k.issue(k.id, applicant.Key(), append(k.addresses(), address))
	if err != nil {
		return err
	}
	return n.install(k, Credentials{k.text.Roots, applicant.Credentials(issued).Node, k.text.Authority})
}

// addresses returns those that the present certificate names.
func (k *keyring) addresses() []string {
	addresses := slices.Clone(k.cert.Leaf.DNSNames)
	for _, ip := range k.cert.Leaf.IPAddresses {
		addresses = append(addresses, ip.String())
	}
	return addresses
}

func (k *keyring) requestCertificate(ctx context.Context, applicant Applicant, now bool, ask Renewer) (Issuance, error) {
	present := k.cert.Leaf
	if k.id.Role == Agent {
		signature, err := sign(k.key, renewalLabel, applicant.Key())
		if err != nil {
			return Issuance{}, err
		}
		return ask(ctx, Renewal{present.Raw, applicant.Key(), signature, now})
	}
	if !now && !k.renewalDue(present) {
		return Issuance{Roots: k.text.Roots}, nil
	}
	return k.issue(k.id, applicant.Key(), k.addresses())
}

// revive replaces the certificate of a coordinator that has been off until it expired, since it holds the authority.
// It leaves any other fault for parse to name.
func (c Credentials) revive(dir string) (Credentials, error) {
	cert, key, damaged := parsePair(c.Node)
	authority, missing := ParseAuthority(c.Authority)
	if damaged != nil || missing != nil || time.Now().Before(cert.Leaf.NotAfter) {
		return c, nil
	}
	id, nameless := identify(cert.Leaf)
	if nameless != nil || id.Role != Coordinator {
		return c, nil
	}
	applicant := NewApplicant()
	expired := &keyring{text: c, id: id, cert: cert, key: key, authority: authority}
	issued, err := expired.requestCertificate(context.Background(), applicant, true, nil)
	if err != nil {
		return c, err
	}
	next := Credentials{c.Roots, applicant.Credentials(issued).Node, c.Authority}
	if _, err := next.parse(); err != nil {
		return c, err
	}
	return next, next.replace(dir, c)
}

// KeepRenewed calls Renew at random times, so that a cluster's hosts never ask all at once, until ctx ends.
func (n *Node) KeepRenewed(ctx context.Context, ask Renewer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(RenewalPeriod)):
		}
		if err := n.Renew(ctx, false, ask); err != nil && ctx.Err() == nil {
			slog.Warn("could not check for new credentials, and will try again", "expires", n.Expires(), "err", err)
		}
	}
}
