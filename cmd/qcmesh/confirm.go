package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

var (
	errNotConfirmed = errors.New("not confirmed, so nothing was applied; --yes skips the question")
	errNoTerminal   = errors.New("without a terminal that needs --yes, so nothing was applied")
)

// confirmOnTerminal asks question and fails unless the answer is yes. It succeeds without
// asking if nobody could see or answer the question, as in a script. If the command has
// consumed standard input, the answer comes from the controlling terminal.
func confirmOnTerminal(ctx context.Context, question string, isInputConsumed bool) error {
	if err := askQuestion(ctx, question, isInputConsumed); !errors.Is(err, errNoTerminal) {
		return err
	}
	return nil
}

// requireConfirmation is confirmOnTerminal for a drastic step, which fails if nobody can be
// asked. The clause effect says what the step does.
func requireConfirmation(ctx context.Context, effect string, isInputConsumed bool) error {
	if err := askQuestion(ctx, fmt.Sprintf("Continue, although %s?", effect), isInputConsumed); err != nil {
		return fmt.Errorf("%s: %w", effect, err)
	}
	return nil
}

func askQuestion(ctx context.Context, question string, isInputConsumed bool) error {
	input := os.Stdin
	if isInputConsumed {
		if terminal, err := os.Open("/dev/tty"); err == nil {
			defer terminal.Close()
			input = terminal
		}
	}
	if !term.IsTerminal(int(os.Stderr.Fd())) || !isForegroundTerminal(input) {
		return errNoTerminal
	}
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(input).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errNotConfirmed
}

// isForegroundTerminal is false for a background job, which a read would suspend.
func isForegroundTerminal(file *os.File) bool {
	group, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCGPGRP)
	return term.IsTerminal(int(file.Fd())) && (err != nil || group == unix.Getpgrp())
}
