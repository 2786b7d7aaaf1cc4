package trust

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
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

// A Grant is a coordinator's answer to a host that joins or renews. It holds no secret.
type Grant struct {
	Roots       []byte // PEM
	Certificate []byte // DER; empty if the present one will do
}

// An Applicant is a fresh key that awaits its certificate. The private half never leaves the host.
type Applicant struct{ key *ecdsa.PrivateKey }

// NewApplicant draws the key.
func NewApplicant() Applicant { return Applicant{newKey()} }

// Key is the public half, to be certified.
func (a Applicant) Key() []byte {
	public, _ := a.key.PublicKey.Bytes() // it fails only for a point off the curve
	return public
}

// Credentials joins the key to what was granted for it.
func (a Applicant) Credentials(g Grant) Credentials {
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

// CertifyAgent grants a host a certificate for an Applicant's key. Only a coordinator can.
func (n *Node) CertifyAgent(name string, host coflow.Host, key []byte) (Grant, error) {
	k := n.current()
	return k.grant(Identity{k.id.Cluster, Agent, name, host}, key, nil)
}

func (k *keyring) grant(id Identity, key []byte, addresses []string) (Grant, error) {
	if k.authority == nil {
		return Grant{}, errNotCoordinator
	}
	public, err := parseKey(key)
	if err != nil {
		return Grant{}, err
	}
	der, err := k.authority.certify(id, public, addresses)
	return Grant{k.text.Roots, der}, err
}

// A Renewal is an agent's request for its next certificate. Replaying it gains nothing, as the new key stays on the host.
type Renewal struct {
	Certificate []byte // the present one, as DER
	Key         []byte // an Applicant's
	Signature   []byte // of Key, by the present key
	Now         bool   // even if the present certificate will do
}

const renewalLabel = "shufflefair renewal"

// AnswerRenewal answers an agent that still belongs to the cluster, as judged by member.
func (n *Node) AnswerRenewal(r Renewal, member func(Identity) bool) (Grant, error) {
	k := n.current()
	cert, err := x509.ParseCertificate(r.Certificate)
	if err != nil {
		return Grant{}, fmt.Errorf("%w: %w", ErrImpostor, err)
	}
	id, err := verify(cert, k.pool)
	switch {
	case err != nil:
		return Grant{}, fmt.Errorf("%w: %w", ErrImpostor, err)
	case !signedBy(cert, renewalLabel, r.Key, r.Signature):
		return Grant{}, fmt.Errorf("%w: it does not hold the key of %v", ErrImpostor, id)
	case id.Role != Agent || !member(id):
		return Grant{}, fmt.Errorf("%w: %v is not one of the cluster's hosts", ErrImpostor, id)
	case !r.Now && !k.due(cert):
		return Grant{Roots: k.text.Roots}, nil
	}
	return k.grant(id, r.Key, nil)
}

// due is true from half-way through a certificate's life, which leaves months to notice a failure, or once another authority signs.
func (k *keyring) due(cert *x509.Certificate) bool {
	return time.Until(cert.NotAfter) < certificateLifetime/2 || k.authority != nil && cert.CheckSignatureFrom(k.authority.cert) != nil
}

// A Renewer carries an agent's Renewal to a coordinator's AnswerRenewal.
type Renewer func(context.Context, Renewal) (Grant, error)

// Renew replaces this node's key and certificate if they are due, or if now is set. An agent asks for them, and also
// takes over the coordinator's list of authorities; a coordinator signs its own, and needs no Renewer.
// Connections that are open stay open.
func (n *Node) Renew(ctx context.Context, now bool, ask Renewer) error {
	k, applicant := n.current(), NewApplicant()
	grant, err := k.apply(ctx, applicant, now, ask)
	if err != nil {
		return err
	}
	next := Credentials{grant.Roots, k.text.Node, k.text.Authority}
	if len(grant.Certificate) > 0 {
		next.Node = applicant.Credentials(grant).Node
	}
	return n.install(k, next)
}

func (k *keyring) apply(ctx context.Context, applicant Applicant, now bool, ask Renewer) (Grant, error) {
	present := k.cert.Leaf
	if k.id.Role == Agent {
		signature, err := sign(k.key, renewalLabel, applicant.Key())
		if err != nil {
			return Grant{}, err
		}
		return ask(ctx, Renewal{present.Raw, applicant.Key(), signature, now})
	}
	if !now && !k.due(present) {
		return Grant{Roots: k.text.Roots}, nil
	}
	addresses := slices.Clone(present.DNSNames)
	for _, ip := range present.IPAddresses {
		addresses = append(addresses, ip.String())
	}
	return k.grant(k.id, applicant.Key(), addresses)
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
