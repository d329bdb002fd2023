package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/base/outputfile"
)

// printResult writes a command's result to standard output: value with --json,
// and otherwise what printText writes, with tab-separated columns aligned.
func (g *globalOptions) printResult(value any, printText func(w io.Writer)) error {
	if g.json {
		return writeJSON(os.Stdout, value)
	}
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printText(table)
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := text.WriteTo(os.Stdout)
	return err
}

// formatJSON returns indented JSON, which is protobuf JSON for a message.
func formatJSON(value any) ([]byte, error) {
	if message, ok := value.(proto.Message); ok {
		content, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return nil, err
		}
		value = json.RawMessage(content)
	}
	content, err := json.MarshalIndent(value, "", "  ")
	return append(content, '\n'), err
}

// printProgress writes one line to standard error.
func printProgress(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, format+"\n", arguments...)
}

func printWarnings(warnings []string) {
	for _, warning := range warnings {
		printProgress("warning: %s", warning)
	}
}

// printAnswer is printResult for a command that also answers by its exit status,
// which is failureStatus unless isSuccess.
func (g *globalOptions) printAnswer(isSuccess bool, failureStatus int, value any, printText func(w io.Writer)) error {
	if err := g.printResult(value, printText); err != nil || isSuccess {
		return err
	}
	return &statusError{status: failureStatus}
}

func writeJSON(output io.Writer, value any) error {
	content, err := formatJSON(value)
	if err == nil {
		_, err = output.Write(content)
	}
	return err
}

// writeOutput writes to the file at path or, if path is empty or "-", to
// standard output. It replaces only a file that has format.
func writeOutput(path string, format outputfile.Format, write func(io.Writer) error) error {
	if path == "" || path == outputfile.StandardOutput {
		return write(os.Stdout)
	}
	return format.Write(path, write)
}

func isStandardOutput(path string) bool {
	return path == "" || path == outputfile.StandardOutput || path == "/dev/stdout"
}

// writeJSONOutput writes value to the file at path. It replaces only a file that has format.
func writeJSONOutput(path string, format outputfile.Format, value any) error {
	return format.Write(path, func(output io.Writer) error { return writeJSON(output, value) })
}
