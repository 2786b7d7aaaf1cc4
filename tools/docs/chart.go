package main

import (
	"fmt"
	"math"
	"strings"

	"github.com/shufflefair/shufflefair/tools/internal/results"
)

const chartStyle = `:root { --paper: #fff; --ink: #1c2330; --faint: #636d7e; --ours: #1f77e0; --peer: #b4bcc9 }
@media (prefers-color-scheme: dark) { :root { --paper: #151a22; --ink: #e4e8ef; --faint: #97a1b2; --ours: #4c9bff; --peer: #566072 } }
text { font: 13px system-ui, -apple-system, "Segoe UI", Helvetica, Arial, sans-serif; fill: var(--ink) }
.title { font-weight: 600; font-size: 14px } .strong { font-weight: 600 } .faint { fill: var(--faint); font-size: 12px }
.paper { fill: var(--paper) } .ours { fill: var(--ours) } .peer { fill: var(--peer) }`

// The chart's geometry, in pixels.
const (
	chartWidth  = 840
	margin      = 18
	labelWidth  = 110
	columnWidth = (chartWidth - 2*margin - labelWidth) / 3
	longestBar  = columnWidth - 88 // The rest of a column is for the figure after the bar.
	barPitch    = 23
)

// chart draws the README's picture: a column for each workload, and a row of panels for each of two figures. Where a
// peer has two forms, each bar shows the better one.
func chart(t *table) string {
	workloads := []struct{ name, title, subtitle string }{
		{"peak-400", "Peak load", "400 hosts at 70% load"},
		{"crowded", "Busy ports, mixed sizes", "32 hosts at 90% load"},
		{"habits", "Busy ports, similar sizes", "32 hosts at 80% load"},
	}
	peers := []struct {
		label    string
		variants []string
	}{
		{"shufflefair", []string{"default"}}, {"Aalo", []string{"aalo-strict", "aalo"}}, {"NC-DRF", []string{"ncdrf"}}, {"fair sharing", []string{"fair"}},
	}
	var svg strings.Builder
	text := func(x, y int, class, words string) {
		fmt.Fprintf(&svg, `<text x="%d" y="%d" class="%s">%s</text>`+"\n", x, y, class, words)
	}
	for column, w := range workloads {
		text(margin+labelWidth+column*columnWidth, 30, "title", w.title)
		text(margin+labelWidth+column*columnWidth, 47, "faint", w.subtitle)
	}
	top := 76
	for _, panel := range []struct{ figure, title, unit string }{
		{"small_p99", "p99 slowdown of shuffles up to 1 GB", "×"},
		{"cct_ms", "Mean completion time of all shuffles", " ms"},
	} {
		text(margin, top, "title", panel.title)
		for column, w := range workloads {
			values := make([]float64, len(peers))
			longest := 0.0
			for i, peer := range peers {
				values[i] = t.best(w.name, peer.variants, panel.figure)
				longest = max(longest, values[i])
			}
			for i, x := range values {
				left, y := margin+labelWidth+column*columnWidth, top+10+i*barPitch
				bar, label := "peer", ""
				if i == 0 {
					bar = "ours"
					label = "strong"
				}
				if column == 0 {
					text(margin, y+13, label, peers[i].label)
				}
				length := max(2, int(x/longest*longestBar))
				fmt.Fprintf(&svg, `<rect x="%d" y="%d" width="%d" height="17" rx="2" class="%s"/>`+"\n", left, y, length, bar)
				text(left+length+6, y+13, label, number(x)+panel.unit)
			}
		}
		top += len(peers)*barPitch + 38
	}
	text(margin, top-6, "faint", "Simulated at 25 Gbps. Shorter is better. Each competitor is shown in its strongest form, and each panel has its own scale.")
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" height="%[2]d" role="img">`+"\n"+
		`<style>%s</style>`+"\n"+`<rect width="100%%" height="100%%" rx="8" class="paper"/>`+"\n%s</svg>\n", chartWidth, top+12, chartStyle, &svg)
}

// best is the lowest figure that any of the variants reached with the first seed, simulated or in the ideal model.
func (t *table) best(name string, variants []string, figure string) float64 {
	best := math.Inf(1)
	for _, variant := range variants {
		for _, kind := range []string{results.Simulated, results.Ideal} {
			for _, x := range t.find(kind, name, variant).first().figure(figure) {
				best = min(best, x)
			}
		}
	}
	return best
}
