package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
)

// APIName is in every coordinator's certificate and in no agent's, so that a client can check a coordinator at any address.
const APIName = "coordinator.shufflefair.internal"

const (
	authorityLifetime   = 20 * 365 * 24 * time.Hour
	certificateLifetime = 365 * 24 * time.Hour
)

// longAgo is the start of every certificate's validity. A later date protects nothing here, and would lock out a host whose clock is behind.
var longAgo = time.Unix(0, 0)

// An Authority signs a cluster's certificates. Its keys are P-256, which curl, browsers and Java all verify.
type Authority struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewAuthority generates the key and certificate of a new cluster's authority.
func NewAuthority(cluster string) (*Authority, error) { return newAuthority(cluster, "") }

func newAuthority(cluster, lineage string) (*Authority, error) {
	if err := CheckName(cluster); err != nil {
		return nil, err
	}
	key := newKey()
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{cluster}, CommonName: rand.Text()[:8], SerialNumber: lineage},
		NotBefore: longAgo, NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	return &Authority{cert, key}, err
}

// Cluster is the name of the authority's cluster.
func (a *Authority) Cluster() string { return a.cert.Subject.Organization[0] }

// Name distinguishes this authority from the cluster's earlier and later ones.
func (a *Authority) Name() string { return a.cert.Subject.CommonName }

// Secret is the authority's certificate and key, as PEM. Whoever holds it can pose as any node and any tenant's flow.
func (a *Authority) Secret() []byte { return append(a.PEM(), keyPEM(a.key)...) }

// ParseAuthority reads what Secret wrote.
func ParseAuthority(secret []byte) (*Authority, error) {
	pair, key, err := parsePair(secret)
	if err != nil {
		return nil, err
	}
	if !pair.Leaf.IsCA || len(pair.Leaf.Subject.Organization) != 1 {
		return nil, errors.New("the certificate is not that of a cluster's authority")
	}
	return &Authority{pair.Leaf, key}, nil
}

// PEM is the authority's certificate, which is public.
func (a *Authority) PEM() []byte { return certificatePEM(a.cert.Raw) }

// Issue generates a key for a node and certifies it. A coordinator's addresses (names or IPs, with no port) are those at which
// curl and browsers will accept it, and it also gets the authority's key, with which it admits hosts and signs tickets.
func (a *Authority) Issue(role Role, name string, host coflow.Host, addresses ...string) (Credentials, error) {
	key := newKey()
	der, err := a.certify(Identity{a.Cluster(), role, name, host, 0}, &key.PublicKey, addresses)
	if err != nil {
		return Credentials{}, err
	}
	c := Credentials{Roots: a.PEM(), Node: append(certificatePEM(der), keyPEM(key)...)}
	if role == Coordinator {
		c.Authority = a.Secret()
	}
	return c, nil
}

func (a *Authority) certify(id Identity, key *ecdsa.PublicKey, addresses []string) ([]byte, error) {
	if err := CheckName(id.Name); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{id.Cluster}, CommonName: id.Name},
		NotBefore: longAgo, NotAfter: time.Now().Add(certificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, id.uri())
	if id.Role == Coordinator {
		addresses = append([]string{APIName, "localhost", "127.0.0.1", "::1"}, addresses...)
		slices.Sort(addresses)
		for _, address := range slices.Compact(addresses) {
			if ip, isIP := machine.IP(address); isIP {
				template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
			} else {
				template.DNSNames = append(template.DNSNames, address)
			}
		}
	} else {
		// Without a DNS name, curl would match the common name, and a host named like a coordinator could pose as one.
		template.DNSNames = []string{"agent.shufflefair.internal"}
	}
	return x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
}

func newKey() *ecdsa.PrivateKey {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // The system's random generator cannot fail.
	return key
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func keyPEM(key *ecdsa.PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // The call fails only for an unknown curve.
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// sign signs message under a label, so that a signature made for one purpose is never valid for another.
func sign(key *ecdsa.PrivateKey, label string, message []byte) ([]byte, error) {
	return ecdsa.SignASN1(rand.Reader, key, digest(label, message))
}

func signedBy(cert *x509.Certificate, label string, message, signature []byte) bool {
	public, ok := cert.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(public, digest(label, message), signature)
}

func digest(label string, message []byte) []byte {
	sum := sha256.Sum256(append([]byte(label+"\x00"), message...))
	return sum[:]
}

func parsePair(text []byte) (tls.Certificate, *ecdsa.PrivateKey, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return pair, nil, fmt.Errorf("want a certificate and its key: %w", err)
	}
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return pair, nil, errors.New("want an ECDSA key")
	}
	return pair, key, nil
}

func parseRoots(text []byte) (roots []*x509.Certificate, err error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("the cluster's CA certificate is damaged: %w", err)
		}
		roots = append(roots, cert)
	}
	if len(roots) == 0 {
		return nil, errors.New("no CA certificate: use the ca.pem that `shufflefair init` wrote")
	}
	return roots, nil
}

func poolOf(roots []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, root := range roots {
		pool.AddCert(root)
	}
	return pool
}
