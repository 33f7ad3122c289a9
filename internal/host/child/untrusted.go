package child

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// This file keeps a child that is not trusted from its parent's terminal, log and memory.

const (
	// drainFor bounds the wait for the last output of a child that has ended.
	drainFor = 10 * time.Second
	// longestLine is copied in one write, so that no other process's line comes into it.
	longestLine = 64 << 10
	// mostOutput is what Output keeps of each stream.
	mostOutput = 1 << 20
)

// guard gives a command a pipe in place of output, since the descriptor itself would let it read a terminal or empty a log.
// Call clearUp once the process has ended, or has failed to start.
func guard(cmd *exec.Cmd, output *os.File) (clearUp func(), _ error) {
	near, far, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	cmd.Stdout, cmd.Stderr = far, far
	copied := make(chan struct{})
	go func() {
		defer close(copied)
		for lines := bufio.NewReaderSize(near, longestLine); ; {
			line, err := lines.ReadSlice('\n')
			_, _ = output.Write(line) // A full log must not stop the child.
			if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
				return
			}
		}
	}()
	return func() {
		killLeftovers(cmd)
		// None of these fails on an open pipe.
		_, _ = far.Close(), near.SetReadDeadline(time.Now().Add(drainFor))
		<-copied
		_ = near.Close()
	}, nil
}

// killLeftovers ends the group of a process that has just ended. While that has a member, its id is given to no other.
func killLeftovers(cmd *exec.Cmd) {
	if cmd.Process != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It fails only if none is left.
	}
}

// Output runs a program to its end, ends all that it has started, and returns the start of what it printed.
func Output(ctx context.Context, environment []string, program string, args ...string) ([]byte, error) {
	var printed, complaint beginning
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = environment, &printed, &complaint
	cmd.SysProcAttr, cmd.WaitDelay = tiedToParent(), drainFor
	err := cmd.Run()
	killLeftovers(cmd)
	if err != nil && len(complaint) > 0 {
		err = fmt.Errorf("%w: %.300q", err, bytes.TrimSpace(complaint))
	}
	return printed, err
}

type beginning []byte

func (b *beginning) Write(text []byte) (int, error) {
	*b = append(*b, text[:min(len(text), mostOutput-len(*b))]...)
	return len(text), nil
}
