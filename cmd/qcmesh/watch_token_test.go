package main

import (
	"path/filepath"
	"syscall"
	"testing"
)

func TestWatchSavesTokenOnlyAfterOutputIsDurable(t *testing.T) {
	for syncErr, expected := range map[error]string{nil: "1.ab", syscall.EINVAL: "1.ab", syscall.EIO: ""} {
		path := filepath.Join(t.TempDir(), "resume.json")
		saveErr := saveResumeToken(path, "1.ab", func() error { return syncErr })
		if token, err := readResumeToken(path); err != nil || token != expected || (saveErr != nil) != (expected == "") {
			t.Errorf("after a sync with error %v, the token is %q with errors %v and %v, expected %q", syncErr, token, saveErr, err, expected)
		}
	}
}
