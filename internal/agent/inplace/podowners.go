package inplace

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/kube"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// kubernetesPause lies between two watches of the node's pods.
const kubernetesPause = time.Second

// ownerOfPod applies in_place.pod_tenant. A pod that the rule does not name belongs to the default tenant.
func ownerOfPod(pod kube.Pod, rules config.InPlace) owner {
	var name string
	switch label, byLabel := strings.CutPrefix(rules.PodTenant, config.ByLabel); {
	case byLabel:
		name = pod.Labels[label]
	case rules.PodTenant == config.ByServiceAccount:
		name = pod.Namespace + "/" + pod.ServiceAccount
	default:
		name = pod.Namespace
	}
	application := cmp.Or(pod.Labels["spark-app-selector"], pod.Controller, pod.ServiceAccount)
	return owner{Tenant: cmp.Or(rules.PodTenants[name], name, rules.DefaultTenant), Application: pod.Namespace + "/" + application}
}

// goesByPod reports whether only Kubernetes can say whose the connection is. A pod chooses its Unix users itself.
func (o *owners) goesByPod(inPod bool) bool { return inPod && o.rules.PodTenant != "" }

// isUnknownPod holds for a pod that has just begun or ended, and for all while a new agent cannot reach Kubernetes.
func (o *owners) isUnknownPod(who opener) bool {
	_, known := o.pods[who.Pod]
	return o.goesByPod(who.Pod.IsValid()) && !known
}

// followKubernetes keeps the owners of the node's pods up to date. While the API does not answer, the last ones stand.
func (s *Service) followKubernetes(ctx context.Context) {
	for {
		api, err := kube.InCluster()
		if err == nil {
			err = api.FollowPods(ctx, s.node.Self.Name, s.takePods)
		}
		if err != nil && ctx.Err() == nil {
			s.agent.WithLock(func() {
				if s.kubernetesFault == "" {
					s.log.Warn("cannot read this node's pods, so new ones are scheduled as the default tenant's", "error", err)
				}
				s.kubernetesFault = "the agent cannot read its node's pods: " + err.Error()
			})
		}
		if !clock.Pause(ctx, kubernetesPause) {
			return
		}
	}
}

func (s *Service) takePods(pods map[netip.Addr]kube.Pod) {
	found := map[netip.Addr]kube.Pod{} // Only an agent that has never had a list has nil.
	maps.Copy(found, pods)
	s.agent.WithLock(func() { s.owners.pods, s.kubernetesFault = found, "" })
}
