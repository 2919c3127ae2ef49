// Package timeline draws a run: its faults, over its commits, waits and errors.
package timeline

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

const (
	left, right = 60, 30
	lane        = 16 // the height of a row of faults
	lanes       = 8
	panelHeight = 130
	panelGap    = 34
	top         = 30 + lanes*lane
	pixelsPer   = 4 // step
	mostSteps   = 4000
)

// step is what ended in one stretch of time.
type step struct {
	waits                     []time.Duration // of commits
	conflicts, refused, doubt float64
}

type series struct {
	name, colour string
	value        func(*step) float64 // NaN leaves a gap
}

type chart struct {
	bytes.Buffer
	steps []step
	each  time.Duration
	width int
}

// Draw returns an SVG image. Pointing at a fault shows its details.
func Draw(r *record.Record) []byte {
	c := tally(r)
	height := top + 3*(panelHeight+panelGap) + 30
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">`+"\n", c.width+left+right, height)
	fmt.Fprintf(c, `<rect width="100%%" height="100%%" fill="white"/><text x="%d" y="18" font-size="14">varve verify, seed %d</text>`+"\n", left, r.Seed)
	c.faults(slices.Concat(r.Faults, r.Reported), height-30)
	rate := func(count float64) float64 { return count / c.each.Seconds() }
	c.panel(0, "commits a second", false, series{"", "#1b7837", func(s *step) float64 { return rate(float64(len(s.waits))) }})
	c.panel(1, "wait for a commit, ms", true, series{"p50", "#2166ac", percentile(0.5)}, series{"p99", "#b2182b", percentile(0.99)})
	c.panel(2, "errors a second", true,
		series{"conflict", "#999999", func(s *step) float64 { return rate(s.conflicts) }},
		series{"refused", "#e08214", func(s *step) float64 { return rate(s.refused) }},
		series{"in doubt", "#762a83", func(s *step) float64 { return rate(s.doubt) }})
	for i := 0; i < len(c.steps); i += 20 {
		fmt.Fprintf(c, `<text x="%d" y="%d" text-anchor="middle">%v</text>`+"\n", left+i*pixelsPer, height-14, time.Duration(i)*c.each)
	}
	c.WriteString("</svg>\n")
	return c.Bytes()
}

func tally(r *record.Record) *chart {
	var end time.Duration
	for i := range r.Ops {
		end = max(end, r.Ops[i].End)
	}
	c := &chart{each: time.Second / 2 * (1 + end/(mostSteps*time.Second/2))}
	c.steps = make([]step, end/c.each+1)
	c.width = max(len(c.steps)*pixelsPer, 400)
	for i := range r.Ops {
		op := &r.Ops[i]
		switch s := &c.steps[op.End/c.each]; {
		case op.Acknowledged():
			s.waits = append(s.waits, op.End-op.Start)
		case op.Code == 1213:
			s.conflicts++
		case op.Outcome == record.Refused:
			s.refused++
		case op.Outcome == record.Unknown:
			s.doubt++
		}
	}
	return c
}

func percentile(share float64) func(*step) float64 {
	return func(s *step) float64 {
		if len(s.waits) == 0 {
			return math.NaN()
		}
		slices.Sort(s.waits)
		return s.waits[int(share*float64(len(s.waits)))].Seconds() * 1000
	}
}

func (c *chart) faults(faults []record.Fault, bottom int) {
	x := func(t time.Duration) float64 { return left + pixelsPer*float64(t)/float64(c.each) }
	next := 0
	for _, f := range faults {
		y, colour, label, reach := 26, "#4393c3", f.Detail, 26+lane-2
		if !f.Weather {
			y, colour, label, reach = 26+lane*(1+next%(lanes-1)), "#d6604d", f.Name, bottom
			next++
		}
		fmt.Fprintf(c, `<g><title>%s</title><rect x="%.1f" y="%d" width="%.1f" height="%d" fill="%s" opacity="0.16"/><text x="%.1f" y="%d">%s</text></g>`+"\n",
			html.EscapeString(f.Name+": "+f.Detail), x(f.Start), y, x(f.End)-x(f.Start), reach-y, colour, x(f.Start)+2, y+11, html.EscapeString(label))
	}
}

func (c *chart) panel(number int, title string, logarithmic bool, lines ...series) {
	bottom := top + (number+1)*(panelHeight+panelGap)
	most := 10.0
	for _, line := range lines {
		for i := range c.steps {
			if value := line.value(&c.steps[i]); value > most {
				most = value
			}
		}
	}
	y := func(value float64) float64 {
		if logarithmic {
			return float64(bottom) - panelHeight*math.Log(max(value, 1))/math.Log(most)
		}
		return float64(bottom) - panelHeight*value/most
	}
	ticks := []float64{0, most / 2, most}
	if logarithmic {
		ticks = slices.DeleteFunc([]float64{1, 10, 100, 1e3, 1e4, 1e5}, func(tick float64) bool { return tick > most })
	}
	for _, tick := range ticks {
		fmt.Fprintf(c, `<path d="M%d %.1fh%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.0f</text>`+"\n", left, y(tick), c.width, left-6, y(tick)+4, tick)
	}
	fmt.Fprintf(c, `<text x="%d" y="%d" font-weight="bold">%s`, left, bottom-panelHeight-8, title)
	for _, line := range lines {
		fmt.Fprintf(c, `<tspan dx="12" fill="%s">%s</tspan>`, line.colour, line.name)
	}
	c.WriteString("</text>\n")
	for _, line := range lines {
		c.line(line, y)
	}
}

func (c *chart) line(line series, y func(float64) float64) {
	fmt.Fprintf(c, `<path fill="none" stroke="%s" d="`, line.colour)
	pen := "M"
	for i := range c.steps {
		if value := line.value(&c.steps[i]); math.IsNaN(value) {
			pen = "M"
		} else {
			fmt.Fprintf(c, "%s%d %.0f", pen, left+i*pixelsPer+pixelsPer/2, y(value))
			pen = "L"
		}
	}
	c.WriteString(`"/>` + "\n")
}
