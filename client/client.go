// Package client is how a job uses a shufflefair cluster: it registers a coflow with the coordinators, streams the
// coflow's flows through the agents, seals it, and waits until every receiver has its bytes.
//
// A driver calls [Client.Register] and hands the coflow's ticket to its tasks. They move bytes with [Client.Send] and
// [Client.Receive]. The driver then calls [Client.SealAndWait]. A program that has its own sockets and servers wraps its
// work in [Client.Coflow] instead.
//
// What a call confirms is committed, unless it has asked for a provisional ticket. Calls go straight to the leader, and are
// repeated through a failover until their contexts end.
// A Client is safe for concurrent use, and one is enough for a process.
package client

import (
	"context"
	"errors"
	"fmt"
	"net"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/net/stream"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// ErrNoCoordinators is the error of calls on a client that was given only an agent.
var ErrNoCoordinators = errors.New("no coordinators to call: give their API addresses in Config.Coordinators, or with --config or --coordinators")

// Config says which cluster to use, and as whom. A task that has its ticket and only streams needs nothing but Agent.
type Config struct {
	Coordinators []string // API addresses, as host:port. One is enough, but all are needed to ride out a failover
	Token        string   // a tenant's or an administrator's, or a JWT of an issuer that the cluster trusts
	CA           []byte   // the cluster's certificate authority, as PEM
	Agent        string   // the local agent's socket; streams and provisional tickets need it

	// WaitForCommits has a block with no name wait for its registration's commit before its job starts, unless it is Unshared.
	// It is off because that costs a commit, and no block succeeds before the commit anyway. Turn it on if no byte may move
	// for a coflow that the coordinators do not know yet. See journal/decisions/only-the-log-confirms.md.
	WaitForCommits bool

	// CurrentToken, if set, replaces Token and is asked at each call, so that the client outlives a token. See TokenFile.
	CurrentToken func() string
	// CurrentCA, if set, replaces CA and is asked at each new connection, so that the client outlives a rotation of the authority.
	CurrentCA func() []byte
	// Dial, if set, makes the connections to the coordinators.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Client calls one cluster with one token.
type Client struct {
	router  *router
	token   func() string
	agent   string
	session *stream.Session // nil without an agent
	home    homeLink
	derived bool // the router is another Client's to close
}

// New checks the configuration. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.Coordinators) == 0 && config.Agent == "" {
		return nil, ErrNoCoordinators
	}
	for _, address := range config.Coordinators {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("coordinator %q: write it as host:port", address)
		}
	}
	if config.CurrentToken == nil {
		token, err := secretIn(config.Token, "the token")
		if err != nil && config.Token != "" {
			return nil, err
		}
		config.CurrentToken = fixed(token)
	}
	r, err := newRouter(config)
	if err != nil {
		return nil, err
	}
	return newClient(r, config.CurrentToken, config.Agent), nil
}

func newClient(r *router, token func() string, agent string) *Client {
	c := &Client{router: r, token: token, agent: agent}
	if agent != "" {
		c.home.ctx, c.home.hangUp = context.WithCancel(r.ctx)
		c.session = stream.NewSession(stream.Unix(agent))
	}
	return c
}

func (c *Client) derive(token func() string, agent string) *Client {
	d := newClient(c.router, token, agent)
	d.derived = true
	return d
}

// OnHost returns a client whose streams use the agent at another socket. The new client shares c's connections to the
// coordinators, so it works only until c is closed.
func (c *Client) OnHost(agentSocket string) *Client { return c.derive(c.token, agentSocket) }

// As returns a client that calls with another token. It shares c's connections like one from OnHost.
func (c *Client) As(token string) *Client { return c.derive(fixed(token), c.agent) }

// WithDoubtfulCounts returns a client like c, which shares its connections like one from OnHost.
//
// Deprecated: No call waits for silent hosts. See Coflow.ServiceInDoubt.
func (c *Client) WithDoubtfulCounts() *Client { return c.derive(c.token, c.agent) }

// Close ends the client's calls and streams.
func (c *Client) Close() error {
	if c.session != nil {
		c.home.hangUp()
		c.session.Close()
	}
	if !c.derived {
		c.router.close()
	}
	return nil
}

// Admin returns the administrator's API, with the client's token, routing and retries.
func (c *Client) Admin() apiv1.AdminServiceClient { return Service(c, apiv1.NewAdminServiceClient) }

// Insight returns the API that explains a coflow's speed and feeds the dashboard, with the client's token, routing and
// retries.
func (c *Client) Insight() apiv1.InsightServiceClient {
	return Service(c, apiv1.NewInsightServiceClient)
}

// Service builds any of package apiv1's generated clients on c's token, routing and retries.
func Service[T any](c *Client, build func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	return build(routedClient{c.router, c.token}, placeholderURL,
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.router.retryInterceptor)))
}
