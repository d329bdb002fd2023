package supervisor

import (
	"regexp"
	"strings"
	"testing"
)

func TestNodesDivideOnlyTheCPUsThatTheyShare(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	t.Setenv("GOGC", "")
	for share, expected := range map[hostShare]string{
		{}:                             ``,
		{cpuCount: 4, nodeCount: 1}:    ``,
		{cpuCount: 4, nodeCount: 5}:    `GOMAXPROCS=1`,
		{cpuCount: 16, nodeCount: 5}:   `GOMAXPROCS=5`,
		{cpuCount: 32, nodeCount: 600}: `GOMAXPROCS=1 GOGC=[234]\d`,
	} {
		if actual := strings.Join(share.drawEnvironment(), " "); !regexp.MustCompile("^" + expected + "$").MatchString(actual) {
			t.Errorf("environment for %+v is %q, expected %q", share, actual, expected)
		}
	}
}

func TestOperatorsRuntimeSettingsAreKept(t *testing.T) {
	t.Setenv("GOMAXPROCS", "3")
	t.Setenv("GOGC", "200")
	if actual := (hostShare{cpuCount: 32, nodeCount: 600}).drawEnvironment(); len(actual) > 0 {
		t.Errorf("environment is %q, expected none", actual)
	}
}
