package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// connect makes the administrator's clients: one for the cluster, and one that knows only each member.
// Tests hold each registration to the promises of an acknowledged one, unless it asks for less.
func (c *Cluster) connect() (err error) {
	dial := func(addresses ...string) *client.Client {
		made, bad := client.New(client.Config{Coordinators: addresses, Token: c.Secrets.AdminToken, CA: c.Secrets.Authority.PEM()})
		if err = errors.Join(err, bad); bad == nil {
			c.clients = append(c.clients, made)
		}
		return made
	}
	c.Admin = dial(c.Config.APIAddresses()...)
	for _, m := range c.Config.Coordinators {
		c.direct = append(c.direct, dial(m.API))
	}
	return err
}

// Client returns a tenant's client on a host, which the Cluster closes.
func (c *Cluster) Client(tenant string, host int) *client.Client {
	made := c.Admin.As(c.Secrets.TenantTokens[tenant]).OnHost(c.Socket(host))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clients = append(c.clients, made)
	return made
}

// AdminOn returns an administrator's client that reaches the coordinators over a host's link in the cluster's Network.
// The Cluster closes it.
func (c *Cluster) AdminOn(ctx context.Context, host int) (*client.Client, error) {
	made, err := client.New(client.Config{
		Coordinators: c.Config.APIAddresses(), Token: c.Secrets.AdminToken, CA: c.Secrets.Authority.PEM(),
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return c.options.Network.Dial(ctx, host, address)
		},
	})
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.clients = append(c.clients, made)
	c.mu.Unlock()
	_, err = made.List(ctx, client.Filter{Limit: 1}) // The first call opens its connections.
	return made, err
}

// Leader waits until a member leads, and returns its number.
func (c *Cluster) Leader(ctx context.Context) (member int, err error) {
	err = c.poll(ctx, func() error {
		member = c.leaderNow(ctx)
		if member < 0 {
			return errors.New("the cluster has no leader")
		}
		return nil
	})
	return member, err
}

// leaderNow returns the member that claims to lead, once a majority have answered and none has a later term. It returns
// -1 if there is no such member.
func (c *Cluster) leaderNow(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	type view struct {
		member int
		*apiv1.Leadership
	}
	views := make(chan view, len(c.direct))
	for m, direct := range c.direct {
		asking.Go(func() {
			answer, _ := client.Service(direct, apiv1.NewCoflowServiceClient).WatchLeader(ctx, &apiv1.WatchLeaderRequest{})
			views <- view{m, answer.GetLeadership()}
		})
	}
	var latest view
	for asked, answered := 0, 0; asked < len(c.direct); asked++ {
		if v := <-views; v.Leadership != nil {
			answered++
			if v.Term > latest.GetTerm() || v.Term == latest.GetTerm() && v.Leading {
				latest = v
			}
		}
		if answered > len(c.direct)/2 && latest.GetLeading() {
			return latest.member
		}
	}
	return -1
}

// AwaitLeases waits until every agent reports to the leader and holds a lease.
func (c *Cluster) AwaitLeases(ctx context.Context) error {
	return c.poll(ctx, func() error {
		status, err := c.Admin.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{})
		if leased := int(status.GetHostsLive()) - int(status.GetHostsAtFloor()); err == nil && leased < c.options.Hosts {
			return fmt.Errorf("only %d of %d agents have a lease", leased, c.options.Hosts)
		}
		return err
	})
}

// poll repeats check until it passes, a process crashes or ctx ends.
func (c *Cluster) poll(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil || c.Err() != nil {
			return c.Err()
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}
