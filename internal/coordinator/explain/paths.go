package explain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	maxNamedHosts = 6
	maxPaths      = 32
)

// ShowPaths converts the first of some paths for the API.
func ShowPaths(setup *registry.Setup, paths []survey.Path) (shown []*apiv1.CongestedPath) {
	for _, p := range paths[:min(len(paths), maxPaths)] {
		from, _ := setup.Host(p.From)
		to, _ := setup.Host(p.To)
		if from.Name != "" && to.Name != "" { // Otherwise one has just been removed.
			shown = append(shown, &apiv1.CongestedPath{From: from.Name, To: to.Name, DelaySeconds: p.Delay.Seconds()})
		}
	}
	return shown
}

// congestedPaths returns those at both of whose ends the coflow is backlogged, the slowest first.
func (q *analysis) congestedPaths() []survey.Path {
	backlogged := [2]map[coflow.Host]bool{{}, {}}
	for _, p := range q.ports {
		backlogged[p.side][p.view.Host] = p.Backlogged > 0
	}
	return slices.DeleteFunc(slices.Clone(q.Summary.CongestedPaths), func(p survey.Path) bool {
		return !backlogged[coflow.Egress][p.From] || !backlogged[coflow.Ingress][p.To]
	})
}

func (q *analysis) pathVerdict() string {
	var from, to []coflow.Host
	for _, p := range q.paths {
		from, to = append(from, p.From), append(to, p.To)
	}
	return fmt.Sprintf("The limit is the path between hosts: bytes from %s queue for up to %v on their way to %s, and no full port explains that. "+
		"If an undeclared uplink lies between them, declare its rack with `shufflefair host set --rack` and `rack set`. "+
		"Otherwise a link or a host is slower than its capacity, which `shufflefair doctor` tests.",
		q.hostNames(from), q.paths[0].Delay.Round(time.Millisecond/10), q.hostNames(to))
}

func (q *analysis) hostNames(hosts []coflow.Host) string {
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	var names []string
	for _, id := range hosts[:min(len(hosts), maxNamedHosts)] {
		entry, _ := q.Setup.Host(id)
		names = append(names, entry.Name)
	}
	if more := len(hosts) - len(names); more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), more)
	}
	return strings.Join(names, ", ")
}
