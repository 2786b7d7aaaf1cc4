package inplace

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// podPeriod is how often the agent looks for new pods. A runtime takes longer to start a pod's first container.
const podPeriod = 50 * time.Millisecond

// A Pod is another network namespace on this host, whose connections are scheduled like the host's own.
type Pod = clamp.Pod

var errOnlyHosts = errors.New("its server has named no host: that host has no agent or no in_place.pods, the port is not listed, or the path removes TCP option 253")

// followPods takes up new pods, and ends the connections of those that have gone. It logs each new kind of failure once.
func (s *Service) followPods(ctx context.Context) {
	var known string
	for clock.Pause(ctx, podPeriod) {
		gone, err := s.kernel.FollowPods()
		fault := ""
		if err != nil {
			fault = err.Error()
		}
		if len(gone) == 0 && fault == known {
			continue
		}
		if err != nil && fault != known {
			s.log.Warn("cannot follow the pods, so their connections may run unscheduled", "error", err)
		}
		known = fault
		s.agent.WithLock(func() {
			s.podFault = fault
			for _, c := range s.byNumber {
				if slices.Contains(gone, c.Pod) {
					c.Refresh() // With no interface, no packet has shown its program's last write.
					c.Abandon()
					c.update()
				}
			}
		})
		for _, pod := range gone {
			pod.Close()
		}
	}
}

// ServePods runs serve for each pod, with a context that ends when the pod goes. It returns once ctx and those calls have ended.
func (s *Service) ServePods(ctx context.Context, serve func(context.Context, *Pod)) {
	if s.node.InPlace.Pods == "" || !s.hasKernel() {
		return
	}
	var servers sync.WaitGroup
	defer servers.Wait()
	var served []*Pod
	for more := true; more; more = clock.Pause(ctx, podPeriod) {
		pods := slices.DeleteFunc(slices.Clone(s.kernel.Pods()), func(pod *Pod) bool { return !pod.IsAttached() })
		for _, pod := range pods {
			if slices.Contains(served, pod) {
				continue
			}
			life, end := context.WithCancel(ctx)
			servers.Go(func() { serve(life, pod) })
			servers.Go(func() {
				defer end()
				select {
				case <-pod.Gone():
				case <-ctx.Done():
				}
			})
		}
		served = pods
	}
}

// CheckPod refuses a connection whose local address is not that of the caller's pod, or of the host if pod is nil.
func (s *Service) CheckPod(t clamp.Tuple, pod *Pod) error {
	if s.hasKernel() && s.kernel.PodAt(t.Local.Addr()) != pod {
		return fmt.Errorf("%w: %v is an address of another network namespace than the caller's", ErrNotOwner, t.Local.Addr())
	}
	return nil
}

// ServerOf returns the host at the far end of a connection that was opened here. If only the server's address can
// tell, named is false.
func (s *Service) ServerOf(t clamp.Tuple) (server clamp.Server, named bool, err error) {
	if s.kernel.PodAt(t.Peer.Addr()) != nil {
		return clamp.Server{Host: s.node.Self.Number}, true, nil
	}
	server, err = s.kernel.ServerOf(t)
	switch {
	case errors.Is(err, clamp.ErrUnnamed):
		return server, false, nil
	case err != nil:
		return server, false, obstruction{s.node.Self.Name, err}
	}
	return server, true, nil
}

// Unnamed is the refusal of a pod's connection whose server is known neither by its handshake nor by its address.
func (s *Service) Unnamed() error { return obstruction{s.node.Self.Name, errOnlyHosts} }

// findServer finds the other end of a connection that the kernel has intercepted. It counts one that escapes.
func (c *connection) findServer() (server clamp.Server, inCluster bool) {
	server, inCluster, err := c.service.ServerOf(c.Tuple)
	if obstructed, found := errors.AsType[obstruction](err); found {
		c.service.noteCause(1, obstructed.cause)
		c.reportEscape(obstructed.cause)
	} else if !inCluster {
		server.Host, inCluster = c.service.hosts[c.Peer.Addr()]
	}
	return server, inCluster
}
