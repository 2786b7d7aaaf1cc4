package config

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Layout is a directory that Init wrote. Each node's directory has its own secrets and no others, and a link to the file.
//
//	shufflefair.toml, ca.pem      public
//	admin.token
//	tenants/NAME.token
//	coordinators/NAME/            shufflefair.toml, ca.pem, node.pem, authority.pem
//	hosts/NAME/                   shufflefair.toml, ca.pem, node.pem
type Layout string

func (l Layout) path(parts ...string) string {
	return filepath.Join(string(l), filepath.Join(parts...))
}

// File is the configuration, as clients use it.
func (l Layout) File() string { return l.path(FileName) }

// CA is the file with the authority's certificate.
func (l Layout) CA() string { return l.path(trust.RootsFile) }

// AdminToken is the file with the administrator's token.
func (l Layout) AdminToken() string { return l.path("admin.token") }

// TenantToken is the file with a tenant's token.
func (l Layout) TenantToken(name string) string { return l.path("tenants", name+".token") }

// Coordinator is a coordinator's directory. It starts with --config set to FileName in there.
func (l Layout) Coordinator(name string) string { return l.path("coordinators", name) }

// Host is an agent's directory. It starts with --config set to FileName in there.
func (l Layout) Host(name string) string { return l.path("hosts", name) }

// Secrets are what Init has generated, for a caller that goes on to use the cluster.
type Secrets struct {
	Authority    *trust.Authority
	AdminToken   string
	TenantTokens map[string]string // by name
}

// Init generates an authority, certificates and tokens for c, replaces the hashes of tokens in c, and writes it all to a Layout in dir.
// It never overwrites a cluster.
func Init(dir string, c *Cluster) (*Secrets, error) {
	l := Layout(dir)
	if err := c.Validate(); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(l.CA()); err == nil {
		return nil, fmt.Errorf("%s already holds a cluster, whose keys would be lost: choose another directory", dir)
	}
	authority, err := trust.NewAuthority(c.Name)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(l.path("tenants"), 0o755); err != nil {
		return nil, err
	}
	var writes errgroup.Group
	writes.SetLimit(runtime.GOMAXPROCS(0))
	drawToken := func(file string, hashes *[]trust.TokenHash) string {
		token := trust.NewToken()
		*hashes = []trust.TokenHash{trust.HashToken(token)}
		writes.Go(func() error { // A team's is in a directory named after its department.
			return cmp.Or(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte(token+"\n"), 0o600))
		})
		return token
	}
	writeNode := func(dir string, role trust.Role, name string, host coflow.Host, addresses ...string) {
		writes.Go(func() error {
			credentials, err := authority.Issue(role, name, host, addresses...)
			if err == nil {
				err = credentials.Write(dir)
			}
			if err != nil {
				return err
			}
			return os.Symlink(filepath.Join("..", "..", FileName), filepath.Join(dir, FileName))
		})
	}

	s := &Secrets{authority, drawToken(l.AdminToken(), &c.AdminTokens), map[string]string{}}
	for i, tenant := range c.Tenants {
		s.TenantTokens[tenant.Name] = drawToken(l.TenantToken(tenant.Name), &c.Tenants[i].Tokens)
	}
	for _, member := range c.Coordinators {
		address, _, _ := net.SplitHostPort(member.API)
		writeNode(l.Coordinator(member.Name), trust.Coordinator, member.Name, 0, address)
	}
	for _, host := range c.Hosts {
		writeNode(l.Host(host.Name), trust.Agent, host.Name, host.Number)
	}
	writes.Go(func() error { return c.Write(l.File()) })
	writes.Go(func() error { return os.WriteFile(l.CA(), authority.PEM(), 0o644) })
	if err := writes.Wait(); err != nil {
		return nil, err
	}
	return s, nil
}
