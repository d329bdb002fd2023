package interfaces

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestEveryRowGetsCorrectAnswers(t *testing.T) {
	options := Options{Directory: t.TempDir(), Parts: Parts, Rows: regexp.MustCompile(""), RequestCount: 8, SignerCount: 1100, Duration: time.Second}
	var output strings.Builder
	if err := RunBenchmark(t.Context(), options, &output); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	const expectedRowCount = 3*19 + 4 + 16 + 3
	if rows := regexp.MustCompile(`(?m)^\|[^|]+(\| [0-9.e-]+ )+\|$`).FindAllString(output.String(), -1); len(rows) != expectedRowCount {
		t.Fatalf("output has %d rows of figures, expected %d:\n%s", len(rows), expectedRowCount, &output)
	}
}
