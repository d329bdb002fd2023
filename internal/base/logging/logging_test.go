package logging

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// faultyOutput blocks while unblocked is open, and fails once it holds capacity bytes.
type faultyOutput struct {
	bytes.Buffer
	unblocked chan struct{}
	capacity  int
}

func (o *faultyOutput) Write(data []byte) (int, error) {
	<-o.unblocked
	count, _ := o.Buffer.Write(data[:min(len(data), o.capacity-o.Len())])
	if count < len(data) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func requireCount(t *testing.T, text, fragment string, expected int) {
	t.Helper()
	if actual := strings.Count(text, fragment); actual != expected {
		t.Fatalf("the log has %d of %q, expected %d: %.300q", actual, fragment, expected, text)
	}
}

func TestBlockedOutputDelaysNeitherWriteNorExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &faultyOutput{unblocked: make(chan struct{}), capacity: 2 * maxQueuedBytes}
		writer := NewWriter(output)
		fmt.Fprintln(writer, "first")
		synctest.Wait()
		const lineBytes, excessCount = 1024, 7
		for range maxQueuedBytes/lineBytes + excessCount {
			fmt.Fprintf(writer, "%*s\n", lineBytes-1, "queued")
		}
		writer.Flush(time.Second)
		close(output.unblocked)
		writer.Flush(time.Second)
		requireCount(t, output.String(), "queued\n", maxQueuedBytes/lineBytes)
		requireCount(t, output.String(), `"count":7}`, 1)
	})
}

func TestLogResumesOnANewLineAfterAFullDisk(t *testing.T) {
	output := &faultyOutput{unblocked: make(chan struct{}), capacity: 3}
	close(output.unblocked)
	writer := NewWriter(output)
	for range 4 {
		fmt.Fprintln(writer, "lost")
		writer.Flush(time.Minute)
	}
	output.capacity = 1000
	fmt.Fprintln(writer, "resumed")
	writer.Flush(time.Minute)
	requireCount(t, output.String(), "los\n{", 1)
	requireCount(t, output.String(), "\"count\":4}\nresumed\n", 1)
}

func TestRepeatedMessageIsLimitedAndOthersAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		errorLog := NewErrorLog(NewLogger(&output, slog.LevelInfo).With("node", 1), "frequent")
		for port := range maxRepeats + 5 {
			errorLog.Printf("TLS handshake error from port %d", port)
		}
		errorLog.Print("http: panic serving")
		requireCount(t, output.String(), "frequent", maxRepeats)
		requireCount(t, output.String(), "caused a panic", 1)
		time.Sleep(repeatWindow)
		errorLog.Print("again")
		requireCount(t, output.String(), `"error":"again","suppressedCount":5}`, 1)
	})
}
