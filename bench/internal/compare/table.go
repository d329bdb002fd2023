package compare

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// measure is a figure that a round yields once per system.
type measure string

const (
	measureCPU     measure = "CPU µs per certificate at saturation"
	measureRate    measure = "Highest sustained rate per second"
	measureP99Half measure = "p99 ms at 20,000/s"
	measureP99Peak measure = "p99 ms at 40,000/s"
)

var measures = []measure{measureCPU, measureRate, measureP99Half, measureP99Peak}

// isBetter also applies to ratios of qcmesh's figure to a reference's.
func (m measure) isBetter(a, b float64) bool {
	if m == measureRate {
		return a > b
	}
	return a < b
}

// rankValues returns the median (the worse one, for an even count) and the worst.
func (m measure) rankValues(values []float64) (median, worst float64) {
	sorted := slices.Sorted(slices.Values(values))
	if m.isBetter(1, 0) {
		slices.Reverse(sorted)
	}
	return sorted[len(sorted)/2], sorted[len(sorted)-1]
}

func (m measure) formatValues(values []float64) string {
	median, worst := m.rankValues(values)
	if m == measureRate {
		return fmt.Sprintf("%.0f (%.0f)", median, worst)
	}
	return fmt.Sprintf("%.1f (%.1f)", median, worst)
}

type series struct {
	system  string
	measure measure
}

// samples holds one value per round.
type samples map[series][]float64

// target bounds the ratio of a system's figure to that of its best reference.
type target struct {
	series
	references []string
	ratio      float64
}

var (
	peerVariants = []string{systemPeerPacked, systemPeerPlain}
	targets      = []target{
		{series{systemQcmesh, measureCPU}, peerVariants, 0.2},
		{series{systemQcmesh, measureRate}, peerVariants, 5},
		{series{systemQcmesh, measureP99Half}, peerVariants, 0.2},
		{series{systemQcmesh, measureP99Peak}, []string{systemReference}, 1.5},
		{series{systemCoordinated, measureCPU}, peerVariants, 0.2},
		{series{systemCoordinated, measureRate}, peerVariants, 5},
		{series{systemCoordinated, measureP99Half}, peerVariants, 0.2},
		{series{systemCoordinated, measureP99Peak}, []string{systemReference}, 1.5},
		{series{systemPortable, measureCPU}, peerVariants, 0.5},
	}
)

// findBestReference returns the measured reference with the best median.
func (s samples) findBestReference(t target) (best series, found bool) {
	var bestMedian float64
	for _, reference := range t.references {
		if candidate := (series{reference, t.measure}); len(s[candidate]) > 0 {
			if median, _ := t.measure.rankValues(s[candidate]); !found || t.measure.isBetter(median, bestMedian) {
				best, bestMedian, found = candidate, median, true
			}
		}
	}
	return best, found
}

// writeTables writes all figures, and then the ratios, as Markdown.
func (s samples) writeTables(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "Figures are the median round, and in parentheses the worst round.\n\n")
	fmt.Fprint(table, "| Measure\t| System\t| Figure\t|\n|---\t|---\t|---\t|\n")
	for _, m := range measures {
		for _, system := range Systems {
			if values := s[series{system, m}]; len(values) > 0 {
				fmt.Fprintf(table, "| %s\t| %s\t| %s\t|\n", m, system, m.formatValues(values))
			}
		}
	}
	fmt.Fprint(table, "\n| Measure\t| System\t| Reference\t| Ratio\t| Target\t| Met in\t|\n|---\t|---\t|---\t|---\t|---\t|---\t|\n")
	for _, t := range targets {
		if reference, found := s.findBestReference(t); found && len(s[t.series]) > 0 {
			s.writeRatioRow(table, t, reference)
		}
	}
	return table.Flush()
}

// writeRatioRow divides only figures of the same round.
func (s samples) writeRatioRow(table io.Writer, t target, reference series) {
	var ratios []float64
	metCount := 0
	for round, value := range s[t.series] {
		ratios = append(ratios, value/s[reference][round])
		if !t.measure.isBetter(t.ratio, ratios[round]) {
			metCount++
		}
	}
	bound := "at most"
	if t.measure.isBetter(1, 0) {
		bound = "at least"
	}
	median, worst := t.measure.rankValues(ratios)
	fmt.Fprintf(table, "| %s\t| %s\t| %s\t| %.3f (%.3f)\t| %s %g\t| %d of %d rounds\t|\n",
		t.measure, t.system, reference.system, median, worst, bound, t.ratio, metCount, len(ratios))
}
