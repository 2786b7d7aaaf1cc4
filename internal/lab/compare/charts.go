package compare

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/lab/report"
)

var (
	//go:embed chart.css
	chartStyle string
	//go:embed page.html
	pageText string
	page     = template.Must(template.New("page").Funcs(template.FuncMap{"colour": colour}).Parse(pageText))
)

const pageWidth = 1040

// colour is the CSS class of the ith run.
func colour(i int) string { return fmt.Sprint("run", i%8) }

type figure struct {
	Caption string
	Chart   template.HTML
}

// WriteHTML writes a page that needs no other file and no network.
func (c *Comparison) WriteHTML(w io.Writer) error {
	return page.Execute(w, map[string]any{
		"Setting": c.Setting(), "Style": template.CSS(chartStyle), "Runs": c.Runs, "Rows": c.rows(), "Promises": report.Promises,
		"Headline":    c.headline(&canvas{width: pageWidth}, 0).svg("p99 slowdown and mean completion time by policy"),
		"BySize":      c.slowdowns(report.Sizes, (*report.Report).Size, "%s coflows (%d)"),
		"ByWidth":     c.slowdowns(report.Widths, (*report.Report).SmallWidth, "small, of %s flows (%d)"),
		"Shares":      c.shares(),
		"Utilisation": c.utilisation(),
		"Isolation":   c.isolation(),
	})
}

// WriteSVG writes the two figures that matter most as one small picture.
func (c *Comparison) WriteSVG(w io.Writer) error {
	picture := &canvas{width: 760}
	fmt.Fprintf(picture, `<style>%s</style><rect width="100%%" height="100%%" rx="8" class="paper"/>`, chartStyle)
	c.headline(picture, 16)
	picture.text(16, picture.height+4, "tick", c.Setting()+". Lower is better.")
	picture.height += 18
	_, err := fmt.Fprintln(w, picture.svg("p99 slowdown and mean completion time by policy"))
	return err
}

func (c *Comparison) headline(picture *canvas, padding float64) *canvas {
	const (
		pitch = 26 // the height of a bar and its gap
		room  = 64 // the width of the figure after a bar
	)
	panels := []struct {
		title  string
		figure func(Run) float64
		format func(float64) string
	}{
		{"p99 slowdown of small shuffles", func(r Run) float64 { return r.Sizes["small"].Slowdown.P99 }, func(x float64) string { return report.Figure(x) + "×" }},
		{"mean completion time of all shuffles", func(r Run) float64 { return r.Sizes["all"].CCT.Mean }, report.Duration},
	}
	width := (picture.width - 2*padding) / 2
	names := 0.0
	for _, r := range c.Runs {
		names = min(max(names, 7.2*float64(len(r.Label))+10), width/2)
	}
	for column, panel := range panels {
		left := padding + float64(column)*width
		longest := 1e-9
		picture.text(left, padding+14, "title", panel.title)
		for _, r := range c.Runs {
			longest = max(longest, finite(panel.figure(r)))
		}
		for i, r := range c.Runs {
			top := padding + 28 + pitch*float64(i)
			x := panel.figure(r)
			length := max(2, min(x, longest)/longest*(width-names-room-12))
			picture.text(left, top+13, "label", r.Label)
			fmt.Fprintf(picture, `<rect x="%.1f" y="%.1f" width="%.1f" height="18" rx="2" class="solid %s"/>`, left+names, top, length, colour(i))
			picture.text(left+names+length+6, top+13, "label", panel.format(x))
		}
	}
	picture.height = padding + 36 + pitch*float64(len(c.Runs))
	return picture
}

func finite(x float64) float64 {
	if x >= report.Infinite {
		return 0
	}
	return x
}

// slowdowns draws a chart for each group that has any coflows.
func (c *Comparison) slowdowns(groups []string, groupOf func(*report.Report, report.Outcome) string, caption string) (figures []figure) {
	for _, group := range groups {
		byRun := make([][]float64, len(c.Runs))
		count := 0
		high := 1.0
		for i, r := range c.Runs {
			for _, o := range r.Outcomes {
				if groupOf(r.Report, o) == group {
					byRun[i] = append(byRun[i], r.Slowdown(o))
					high = max(high, finite(r.Slowdown(o)))
				}
			}
			slices.Sort(byRun[i])
			count = max(count, len(byRun[i]))
		}
		if count > 0 {
			name := fmt.Sprintf(caption, group, count)
			figures = append(figures, figure{name, c.tails(335, logAxis(1, high, "slowdown"), "part that was slower", byRun).svg(name)})
		}
	}
	return figures
}

// tails plots, against x, the part of each run's sorted values that is at least x.
func (c *Comparison) tails(width float64, x axis, title string, byRun [][]float64) *plot {
	count := 1
	for _, values := range byRun {
		count = max(count, len(values))
	}
	y := logAxis(max(1e-4, min(0.1, 1/float64(count))), 1, title)
	y.label = func(part float64) string { return plain(100*part) + "%" }
	p := newPlot(width, 250, x, y)
	for i, values := range slices.Backward(byRun) {
		var points []point
		for rank, value := range values {
			n := float64(len(values))
			points = append(points, point{value, 1 - float64(rank)/n}, point{value, 1 - float64(rank+1)/n})
		}
		p.curve(points, colour(i), c.Runs[i].Label)
	}
	return p
}

// shares draws what the tenants received against their guarantees: a column for each tenant, and in it a dot for each run.
func (c *Comparison) shares() (figures []figure) {
	tenants := sortedKeys(c.Runs[0].Tenants)
	draw := func(caption string, ratio func(report.Share) (float64, bool)) {
		low := 0.5
		high := 1.0
		some := false
		for _, r := range c.Runs {
			for _, share := range r.Shares {
				if x, ok := ratio(share); ok {
					low = max(0.01, min(low, x))
					high = max(high, x)
					some = true
				}
			}
		}
		if !some {
			return
		}
		x := axis{low: -0.5, high: float64(len(tenants)) - 0.5, title: "tenant", label: func(i float64) string { return tenants[int(i)] }}
		for i := 0; i < len(tenants); i += 1 + len(tenants)*(len(tenants[0])*7+3)/pageWidth {
			x.ticks = append(x.ticks, float64(i))
		}
		y := logAxis(low, high, "received for each byte guaranteed")
		p := newPlot(pageWidth, 240, x, y)
		p.horizontalLimit(1, "the guarantee")
		for i, r := range slices.Backward(c.Runs) {
			for column, tenant := range tenants {
				if value, ok := ratio(r.Shares[tenant]); ok {
					aside := 0.6 * ((float64(i)+0.5)/float64(len(c.Runs)) - 0.5)
					p.dot(point{float64(column) + aside, value}, colour(i), fmt.Sprintf("%s under %s: %s×", tenant, r.Label, report.Figure(value)))
				}
			}
		}
		figures = append(figures, figure{caption, p.svg(caption)})
	}
	draw("on its worst port, in its worst 60 s", func(s report.Share) (float64, bool) { return s.Worst, s.Windows > 0 })
	draw("on all ports, over the whole run", func(s report.Share) (float64, bool) {
		return float64(s.Delivered) / float64(s.Entitled), s.Entitled > 0
	})
	return figures
}

func (c *Comparison) utilisation() template.HTML {
	var length, high float64
	for _, r := range c.Runs {
		if u := r.Utilisation; len(u.Values) > 0 {
			length = max(length, u.StepMS/1e3*float64(len(u.Values)))
			high = max(high, slices.Max(u.Values))
		}
	}
	if high == 0 {
		return ""
	}
	p := newPlot(pageWidth, 260, linearAxis(length, "seconds"), linearAxis(100*high, "% of all ports' capacity"))
	for i, r := range slices.Backward(c.Runs) {
		var points []point
		for step, value := range r.Utilisation.Values {
			points = append(points, point{(float64(step) + 0.5) * r.Utilisation.StepMS / 1e3, 100 * value})
		}
		p.curve(points, colour(i), r.Label)
	}
	return p.svg("utilisation over time")
}

func (c *Comparison) isolation() template.HTML {
	if !slices.ContainsFunc(c.Runs, func(r Run) bool { return r.Isolation != nil }) {
		return ""
	}
	byRun := make([][]float64, len(c.Runs))
	limit := c.Runs[0].MaxIdealMS
	high := limit
	for i, r := range c.Runs {
		if r.Isolation != nil {
			byRun[i] = r.Isolation.later
			high = max(high, finite(r.Isolation.WorstMS))
		}
	}
	x := logAxis(1, high, "later than under ncdrf")
	x.label = func(ms float64) string {
		if ms >= 1e3 {
			return plain(ms/1e3) + " s"
		}
		return plain(ms) + " ms"
	}
	p := c.tails(pageWidth, x, "part of all coflows that was later still", byRun)
	p.verticalLimit(limit, "the longest ideal time")
	return p.svg("how much later coflows finished than under ncdrf")
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }
