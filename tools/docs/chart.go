package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const chartStyle = `:root { --paper: #fff; --ink: #1c2330; --faint: #636d7e; --ours: #1f77e0; --peer: #b4bcc9 }
@media (prefers-color-scheme: dark) { :root { --paper: #151a22; --ink: #e4e8ef; --faint: #97a1b2; --ours: #4c9bff; --peer: #566072 } }
text { font: 13px system-ui, -apple-system, "Segoe UI", Helvetica, Arial, sans-serif; fill: var(--ink) }
.title { font-weight: 600; font-size: 14px } .strong { font-weight: 600 } .faint { fill: var(--faint); font-size: 12px }
.paper { fill: var(--paper) } .ours { fill: var(--ours) } .peer { fill: var(--peer) }`

// The chart's geometry, in pixels.
const (
	chartWidth  = 900
	margin      = 18
	labelWidth  = 132
	columnWidth = (chartWidth - 2*margin - labelWidth) / 4
	longestBar  = columnWidth - 88 // The rest of a column is for the figure after the bar.
	barPitch    = 23
)

// chart draws the README's picture: a column for each workload, and a row of panels for each headline.
func chart(t *table) string {
	var svg strings.Builder
	text := func(x, y int, class, words string) {
		fmt.Fprintf(&svg, `<text x="%d" y="%d" class="%s">%s</text>`+"\n", x, y, class, words)
	}
	for column, c := range contests {
		text(margin+labelWidth+column*columnWidth, 30, "title", c.title)
		text(margin+labelWidth+column*columnWidth, 47, "faint", c.subtitle)
	}
	top := 76
	for _, h := range headlines {
		text(margin, top, "title", h.title)
		for column, c := range contests {
			values := t.medians(c, h)
			longest := slices.MaxFunc(values, cmp.Compare) // That puts a figure which is missing last.
			for i, x := range values {
				left, y := margin+labelWidth+column*columnWidth, top+10+i*barPitch
				bar, label := "peer", ""
				if rivals[i].ours {
					bar, label = "ours", "strong"
				}
				if column == 0 {
					text(margin, y+13, label, strings.ReplaceAll(rivals[i].label, "`", ""))
				}
				length := 0
				if x > 0 {
					length = max(2, int(x/longest*longestBar))
				}
				fmt.Fprintf(&svg, `<rect x="%d" y="%d" width="%d" height="17" rx="2" class="%s"/>`+"\n", left, y, length, bar)
				text(left+length+6, y+13, label, h.format(x))
			}
		}
		top += len(rivals)*barPitch + 38
	}
	text(margin, top-6, "faint", "Emulated in turn on one machine. Medians of three runs or more. Shorter is better, and each panel has its own scale.")
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" height="%[2]d" role="img">`+"\n"+
		`<style>%s</style>`+"\n"+`<rect width="100%%" height="100%%" rx="8" class="paper"/>`+"\n%s</svg>\n", chartWidth, top+12, chartStyle, &svg)
}
