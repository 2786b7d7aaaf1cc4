package compare

import (
	"fmt"
	"html"
	"html/template"
	"math"
	"strconv"
	"strings"
)

// A canvas is an SVG picture that is being written. Style is left to CSS classes, so that one style sheet can serve light
// and dark themes.
type canvas struct {
	strings.Builder
	width, height float64
}

func (c *canvas) text(x, y float64, class, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" class="%s">%s</text>`, x, y, class, html.EscapeString(text))
}

func (c *canvas) line(x1, y1, x2, y2 float64, class string) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" class="%s"/>`, x1, y1, x2, y2, class)
}

// svg returns the picture. All text in a canvas has been escaped, so the result is safe to put in a page.
func (c *canvas) svg(title string) template.HTML {
	return template.HTML(fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" width="%[1]g" height="%[2]g" class="chart" role="img" aria-label="%s">%s</svg>`,
		c.width, c.height, html.EscapeString(title), c.String()))
}

// An axis maps figures to one direction of a plot. A figure beyond an end of the axis is drawn at that end.
type axis struct {
	low, high float64
	log       bool
	ticks     []float64
	label     func(float64) string
	title     string
}

func plain(x float64) string { return strconv.FormatFloat(x, 'f', -1, 32) }

func linearAxis(high float64, title string) axis {
	high = max(high, 1e-3)
	step := math.Pow(10, math.Floor(math.Log10(high/5)))
	for _, factor := range []float64{2, 2.5, 2} {
		if high/step > 7 {
			step *= factor
		}
	}
	a := axis{high: math.Ceil(high/step) * step, label: plain, title: title}
	for i := 0.0; i*step < a.high+step/2; i++ {
		a.ticks = append(a.ticks, i*step)
	}
	return a
}

func logAxis(low, high float64, title string) axis {
	first := math.Floor(math.Log10(low))
	last := max(math.Ceil(math.Log10(high)), first+1)
	a := axis{low: math.Pow(10, first), high: math.Pow(10, last), log: true, label: plain, title: title}
	for e := first; e <= last; e++ {
		a.ticks = append(a.ticks, math.Pow(10, e))
		if last-first <= 2 && e < last {
			a.ticks = append(a.ticks, 2*math.Pow(10, e), 5*math.Pow(10, e))
		}
	}
	return a
}

// part is how far along the axis x lies.
func (a axis) part(x float64) float64 {
	x = min(max(x, a.low), a.high)
	if a.log {
		return math.Log(x/a.low) / math.Log(a.high/a.low)
	}
	return (x - a.low) / (a.high - a.low)
}

// A plot is a canvas with two axes.
type plot struct {
	canvas
	x, y axis
}

const marginLeft, marginRight, marginTop, marginBottom = 54, 22, 26, 42

func newPlot(width, height float64, x, y axis) *plot {
	p := &plot{canvas: canvas{width: width, height: height}, x: x, y: y}
	for _, tick := range x.ticks {
		p.line(p.atX(tick), p.atY(y.low), p.atX(tick), p.atY(y.high), "grid")
		p.text(p.atX(tick), p.atY(y.low)+16, "tick middle", x.label(tick))
	}
	for _, tick := range y.ticks {
		p.line(p.atX(x.low), p.atY(tick), p.atX(x.high), p.atY(tick), "grid")
		p.text(marginLeft-7, p.atY(tick)+4, "tick end", y.label(tick))
	}
	p.text((marginLeft+width-marginRight)/2, height-6, "tick middle", x.title)
	p.text(0, 12, "tick", y.title)
	return p
}

func (p *plot) atX(x float64) float64 {
	return marginLeft + p.x.part(x)*(p.width-marginLeft-marginRight)
}

func (p *plot) atY(y float64) float64 {
	return p.height - marginBottom - p.y.part(y)*(p.height-marginTop-marginBottom)
}

type point struct{ x, y float64 }

// curve leaves out points that are too close to the last to see, since a run has tens of thousands.
func (p *plot) curve(points []point, class, title string) {
	p.WriteString(`<polyline points="`)
	last := point{-1, -1}
	for i, next := range points {
		next = point{p.atX(next.x), p.atY(next.y)}
		if math.Hypot(next.x-last.x, next.y-last.y) >= 1 || i == len(points)-1 {
			fmt.Fprintf(p, "%.1f,%.1f ", next.x, next.y)
			last = next
		}
	}
	fmt.Fprintf(p, `" class="curve %s"><title>%s</title></polyline>`, class, html.EscapeString(title))
}

func (p *plot) dot(at point, class, title string) {
	fmt.Fprintf(p, `<circle cx="%.1f" cy="%.1f" r="3.5" class="solid %s"><title>%s</title></circle>`, p.atX(at.x), p.atY(at.y), class, html.EscapeString(title))
}

// horizontalLimit draws a limit as a labelled horizontal line.
func (p *plot) horizontalLimit(y float64, name string) {
	p.line(p.atX(p.x.low), p.atY(y), p.atX(p.x.high), p.atY(y), "rule")
	p.text(p.atX(p.x.low)+4, p.atY(y)-5, "tick halo", name)
}

// verticalLimit draws a limit as a labelled vertical line.
func (p *plot) verticalLimit(x float64, name string) {
	p.line(p.atX(x), p.atY(p.y.low), p.atX(x), p.atY(p.y.high), "rule")
	p.text(p.atX(x)-5, p.atY(p.y.high)+13, "tick end halo", name)
}
