package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOnlySafetyViolationsDetectAnUnsafeMutant(t *testing.T) {
	const output = `--- FAIL: TestCrash (0.01s)
    scenario_test.go:67: panic: index out of range
--- FAIL: TestSlow (0.01s)
    scenario_test.go:67: violation of progress: after 30s
--- FAIL: TestWrong (0.01s)
    --- FAIL: TestWrong/case (0.01s)
        scenario_test.go:67: violation of P1: two digests
`
	for isUnsafe, expected := range map[bool]string{true: "[{TestWrong P1}]", false: "[{TestSlow progress}]"} {
		found, err := readDetections(strings.NewReader(output), isUnsafe, false)
		require.NoError(t, err)
		require.Equal(t, "detections", fmt.Sprint(found), expected)
	}
}
