package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const metricsIntroduction = `# Metrics

A node that has ` + "`--listen-metrics`" + ` serves these at ` + "`/metrics`" + `, together with Go's own. Each name starts with ` + "`shufflefair_`" + `.
No label of an agent names a coflow, a flow or a peer, so its series do not grow with the cluster.
[Monitoring](monitoring.md) says which metrics watch the promises.
`

var (
	metricFamily = regexp.MustCompile(`(?m)^# HELP shufflefair_(\w+) (.*)\n# TYPE \w+ (\w+)\n((?:shufflefair_.*\n)*)`)
	metricLabel  = regexp.MustCompile(`(\w+)="([^"]*)"`)
	// openLabels have values that depend on the cluster or the build, or too many to list.
	openLabels = []string{"tenant", "version", "queue", "rack"}
)

// metricsPage starts a small cluster and scrapes it, so that the page lists exactly what nodes serve.
func metricsPage(ctx context.Context) (page string, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	c, err := cluster.Start(ctx, cluster.Options{Hosts: 1, Members: 1, Metrics: true})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if _, err := c.Admin.Admin().PutRack(ctx, &apiv1.PutRackRequest{Name: "r0", UplinkMbps: 1}); err != nil {
		return "", err
	}
	// The leader's metrics about the cluster appear with its first survey of the hosts.
	leader, err := scrape(ctx, c.Config.Coordinators[0].Metrics, "shufflefair_hosts{")
	if err != nil {
		return "", err
	}
	agent, err := scrape(ctx, c.Config.Hosts[0].Metrics, "shufflefair_ready")
	if err != nil {
		return "", err
	}
	return metricsIntroduction + "\n## Agents\n" + metricsTable(agent) +
		"\n## Coordinators\n\nOnly the leader has the metrics about hosts, tenants, queues and the whole cluster.\n" + metricsTable(leader), nil
}

// scrape fetches a node's metrics until they contain the wanted text.
func scrape(ctx context.Context, address, wanted string) (string, error) {
	for clock.Pause(ctx, 50*time.Millisecond) {
		response, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			continue
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil && strings.Contains(string(text), wanted) {
			return string(text), nil
		}
	}
	return "", fmt.Errorf("%s never served %s", address, wanted)
}

func metricsTable(scraped string) string {
	text := "\n| name | type | labels | meaning |\n| --- | --- | --- | --- |\n"
	for _, family := range metricFamily.FindAllStringSubmatch(scraped, -1) {
		name, help, kind, samples := family[1], family[2], family[3], family[4]
		values := map[string][]string{}
		for _, label := range metricLabel.FindAllStringSubmatch(samples, -1) {
			if label[1] != "le" && !slices.Contains(values[label[1]], label[2]) {
				values[label[1]] = append(values[label[1]], label[2])
			}
		}
		var labels []string
		for _, label := range slices.Sorted(maps.Keys(values)) {
			if slices.Contains(openLabels, label) {
				labels = append(labels, "`"+label+"`")
			} else {
				labels = append(labels, fmt.Sprintf("`%s` (%s)", label, strings.Join(values[label], ", ")))
			}
		}
		text += fmt.Sprintf("| `%s` | %s | %s | %s |\n", name, kind, strings.Join(labels, ", "), cell(help))
	}
	return text
}
