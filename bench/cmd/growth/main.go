// Growth compares a mesh that has a long history with a new one that has the same
// live epochs. It runs both on this machine, and measures them alternately.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
)

type options struct {
	executable, retention          string
	dayCount, roundCount, basePort int
	changesMembers                 bool
}

func main() {
	var o options
	flag.StringVar(&o.executable, "qcmesh", "qcmesh", "path of the qcmesh binary")
	flag.StringVar(&o.retention, "retention", "prune", "what happens to a superseded epoch: prune, seal or none")
	flag.IntVar(&o.dayCount, "days", 350, "days of history, each with 2,000 epochs")
	flag.IntVar(&o.roundCount, "rounds", 3, "repetitions of each measurement")
	flag.IntVar(&o.basePort, "base-port", 21000, "first of 200 free ports")
	flag.BoolVar(&o.changesMembers, "change-members", false, "replace a member of every committee every day")
	flag.Parse()
	if err := compareMeshes(context.Background(), &o); err != nil {
		fmt.Fprintln(os.Stderr, "growth:", err)
		os.Exit(1)
	}
}

func compareMeshes(ctx context.Context, o *options) error {
	if !slices.Contains([]string{"prune", "seal", "none"}, o.retention) {
		return errors.New("-retention must be prune, seal or none")
	}
	directory, err := os.MkdirTemp("", "qcmesh-growth-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var meshes [2]mesh
	for index, dayCount := range [...]int{1, o.dayCount} {
		m := &meshes[index]
		m.Executable, m.Directory, m.options = o.executable, filepath.Join(directory, fmt.Sprint(index)), o
		defer m.StopAll()
		if err := m.startAged(ctx, o.basePort+100*index, dayCount); err != nil {
			return err
		}
	}
	var figures figureTable
	defer figures.printRows()
	// The load comes last, because its committees and records stay.
	for _, phase := range [][]measurement{
		{(*mesh).measureRollover, (*mesh).measureFirstVerdict, (*mesh).measureCommands},
		{(*mesh).measureRestart, (*mesh).measureRefill},
		{(*mesh).measureLoad},
	} {
		for _, measure := range slices.Repeat(phase, o.roundCount) {
			for index := range meshes {
				if err := measure(&meshes[index], ctx, func(name string, value float64) { figures.addSample(name, index, value) }); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// figureRow has the samples of the new and of the aged mesh.
type figureRow struct {
	name    string
	samples [2][]float64
}

type figureTable []figureRow

func (t *figureTable) addSample(name string, meshIndex int, value float64) {
	index := slices.IndexFunc(*t, func(row figureRow) bool { return row.name == name })
	if index < 0 {
		index, *t = len(*t), append(*t, figureRow{name: name})
	}
	samples := &(*t)[index].samples[meshIndex]
	*samples = append(*samples, value)
}

func (t *figureTable) printRows() {
	output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer output.Flush()
	fmt.Fprintln(output, "MEDIAN (RANGE)\tNEW\tAGED")
	for _, row := range *t {
		fmt.Fprint(output, row.name)
		for _, samples := range row.samples {
			slices.Sort(samples)
			if len(samples) > 0 {
				fmt.Fprintf(output, "\t%.1f (%.1f to %.1f)", samples[len(samples)/2], samples[0], samples[len(samples)-1])
			}
		}
		fmt.Fprintln(output)
	}
}
