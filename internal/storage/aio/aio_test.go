package aio

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestWriteSignalsItsDescriptorAndARejectedOneLeavesNoResult(t *testing.T) {
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(event)
	context, err := New(event)
	if err != nil {
		t.Skipf("asynchronous I/O is unavailable: %v", err)
	}
	defer context.Close()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("0123456789"), 0o600))

	readOnly, err := os.Open(path)
	require.NoError(t, err)
	defer readOnly.Close()
	if err := context.SubmitWrite(readOnly, []byte("x"), 0); !errors.Is(err, unix.EBADF) || context.PollCompletion() {
		t.Fatalf("a write to a read-only file gave %v, expected %v and no completion", err, unix.EBADF)
	}

	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, context.SubmitWrite(file, []byte("abc"), 4))
	_, err = unix.Read(event, make([]byte, 8))
	require.NoError(t, err)
	if !context.PollCompletion() {
		t.Fatal("the descriptor was signaled without a completion")
	}
	count, err := context.TakeResult()
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if expected := "0123abc789"; count != 3 || string(content) != expected {
		t.Errorf("wrote %d bytes and the file has %q, expected 3 and %q", count, content, expected)
	}
}
