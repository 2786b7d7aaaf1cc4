// Package trust authenticates everything that enters a cluster. Nodes prove who they are with certificates (mutual TLS),
// people with bearer tokens, and flows with signed tickets. Certificates and tickets are both signed under the cluster's
// certificate authority, so an agent needs only that authority's certificate to check them.
//
// The reasons are in journal/decisions/trust.md.
package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Role is what a node may do.
type Role string

// The roles.
const (
	Coordinator Role = "coordinator"
	Agent       Role = "agent"
)

// An Identity is what a node's certificate says of it. Addresses are no part of it, so nodes may move or sit behind proxies.
type Identity struct {
	Cluster string        `json:"cluster"`
	Role    Role          `json:"role"`
	Name    string        `json:"name"`
	Host    coflow.Host   `json:"host"`                    // of an agent
	Branch  coflow.Branch `json:"branch,omitempty,string"` // of that number
}

func (id Identity) String() string {
	if id.Role == Agent {
		return fmt.Sprintf("agent %s (host %d)", id.Name, id.Host)
	}
	return fmt.Sprintf("%s %s", id.Role, id.Name)
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// CheckName says whether name can name a cluster, a node or a tenant. Names appear in certificates, paths and metrics.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("%q is not a valid name: use up to 253 letters, digits, dots, dashes and underscores, starting with a letter or digit", name)
	}
	return nil
}

// CheckTenantName is CheckName for a tenant, which may be a team: its department's name, a slash and its own.
func CheckTenantName(name string) error {
	department, team, isTeam := strings.Cut(name, "/")
	if !isTeam {
		return CheckName(name)
	}
	if !validName.MatchString(department) || !validName.MatchString(team) || len(name) > 253 {
		return fmt.Errorf("%q is not a valid name: a team's is like data/etl, with one slash between two names, and at most 253 bytes", name)
	}
	return nil
}

const uriScheme = "shufflefair"

// uri is the identity as it stands in a certificate: shufflefair:CLUSTER/ROLE/NAME/HOST, and then /BRANCH unless that is 0.
func (id Identity) uri() *url.URL {
	path := fmt.Sprintf("%s/%s/%s/%d", id.Cluster, id.Role, id.Name, id.Host)
	if id.Branch != 0 {
		path += fmt.Sprint("/", id.Branch)
	}
	return &url.URL{Scheme: uriScheme, Opaque: path}
}

func identify(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) == 1 && cert.URIs[0].Scheme == uriScheme {
		if part := strings.Split(cert.URIs[0].Opaque+"/0", "/"); len(part) == 5 || len(part) == 6 {
			host, badHost := strconv.ParseUint(part[3], 10, 32)
			branch, badBranch := strconv.ParseUint(part[4], 10, 64)
			if role := Role(part[1]); badHost == nil && badBranch == nil && (role == Agent || role == Coordinator) {
				return Identity{part[0], role, part[2], coflow.Host(host), coflow.Branch(branch)}, nil
			}
		}
	}
	return Identity{}, fmt.Errorf("the certificate of %q does not name a shufflefair node", cert.Subject.CommonName)
}

// Peer is the node at the other end of a connection that was made with one of a Node's configurations.
func Peer(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer showed no certificate")
	}
	return identify(state.PeerCertificates[0])
}
