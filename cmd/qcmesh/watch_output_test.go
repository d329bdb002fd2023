package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func openLog(t *testing.T, content string) (lineWriter, string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "proofs.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	writer, err := openLineWriter(file)
	require.NoError(t, err)
	return writer, path
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	if content, err := os.ReadFile(path); err != nil || string(content) != expected {
		t.Errorf("the log has %q with error %v, expected %q", content, err, expected)
	}
}

func TestWatchStartsOnANewLine(t *testing.T) {
	for content, expected := range map[string]string{"": "", "a\n": "a\n", "a\nb": "a\nb\n"} {
		_, path := openLog(t, content)
		requireContent(t, path, expected)
	}
}

func TestWatchRemovesAPartialLine(t *testing.T) {
	const sizeLimit = 1 << 20 // It applies to the whole test process.
	writer, path := openLog(t, "a\n")
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: sizeLimit, Max: original.Max}))
	_, err := writer.Write(make([]byte, sizeLimit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original))
	if err == nil {
		t.Fatal("the write succeeded, expected it to exceed RLIMIT_FSIZE")
	}
	requireContent(t, path, "a\n")
}

func TestWatchWaitsForThePipesReader(t *testing.T) {
	reader, file, err := os.Pipe()
	require.NoError(t, err)
	checkDeliveryWaitsForReader(t, reader, file)
}

func checkDeliveryWaitsForReader(t *testing.T, reader, file *os.File) {
	defer file.Close()
	writer := lineWriter{file}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := writer.WriteString("a\n")
	require.NoError(t, err)
	if err := writer.waitForDelivery(canceled); !errors.Is(err, context.Canceled) {
		t.Errorf("with an unread line, the error is %v, expected a cancellation", err)
	}
	_, err = reader.Read(make([]byte, 2))
	require.NoError(t, errors.Join(err, writer.waitForDelivery(canceled)))
	_, err = writer.WriteString("b\n")
	require.NoError(t, errors.Join(err, reader.Close()))
	if err := writer.waitForDelivery(t.Context()); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("without a reader, the error is %v, expected EPIPE", err)
	}
}

func TestWatchWaitsForTheSocketsReader(t *testing.T) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, syscall.Shutdown(descriptors[0], syscall.SHUT_WR)) // A reader that never writes has not ended.
	checkDeliveryWaitsForReader(t, os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer"))
}
