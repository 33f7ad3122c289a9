package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet/devnettest"
	"harbor/internal/host/home"
)

// patience bounds every wait. It is far more than any step needs, so that a loaded machine passes.
const patience = 90 * time.Second

// bin is the folder of the programs under test.
var bin string

func TestMain(m *testing.M) { devnettest.Main(m, &bin, "harbor/cmd/...") }

// A shell is one user's folder and home.
type shell struct {
	t    *testing.T
	dir  string
	home home.Home
	env  []string
}

func newShell(t *testing.T) *shell {
	dir := t.TempDir()
	return &shell{t: t, dir: dir, home: home.Home(filepath.Join(dir, "home"))}
}

// command prepares a line of words, the first of which is one of the programs.
func (s *shell) command(ctx context.Context, line string) *exec.Cmd {
	words := strings.Fields(line)
	command := exec.CommandContext(ctx, filepath.Join(bin, words[0]), words[1:]...)
	command.Dir, command.Env = s.dir, slices.Concat(os.Environ(), s.env, []string{home.Variable + "=" + string(s.home)})
	return command
}

func (s *shell) try(line string) (output string, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := s.command(ctx, line)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		return stdout.String(), errors.New(stderr.String())
	}
	return stdout.String(), nil
}

func (s *shell) run(line string) string {
	s.t.Helper()
	output, err := s.try(line)
	require.NoError(s.t, err, "%s\n%s", line, output)
	return output
}

// refused runs a line that must fail with one line that names the cause.
func (s *shell) refused(line, cause string) {
	s.t.Helper()
	_, err := s.try(line + " --json")
	require.ErrorContains(s.t, err, cause, line)
	require.Equal(s.t, 1, strings.Count(err.Error(), "\n"), err)
}

func ask[T any](s *shell, line string) (answer T) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.run(line+" --json")), &answer))
	return answer
}

// A background command runs until the test ends, and shows its output if the test fails.
type background struct {
	*os.Process
	logPath string
	done    chan struct{}
	err     error
}

func (s *shell) start(line string) *background { return s.watch(s.command(context.Background(), line)) }

// watch is start for a command that the test has adjusted.
func (s *shell) watch(command *exec.Cmd) *background {
	log, err := os.CreateTemp(s.dir, "log")
	require.NoError(s.t, err)
	if command.Stdout = log; command.Stderr == nil {
		command.Stderr = log
	}
	require.NoError(s.t, errors.Join(command.Start(), log.Close()))
	b := &background{Process: command.Process, logPath: log.Name(), done: make(chan struct{})}
	go func() {
		b.err = command.Wait()
		close(b.done)
	}()
	s.t.Cleanup(func() {
		_ = b.stop(syscall.SIGTERM)
		if s.t.Failed() {
			s.t.Logf("%s:\n%s", command, b.output())
		}
	})
	return b
}

func (b *background) stop(signal os.Signal) error {
	_ = b.Signal(signal)
	select {
	case <-b.done:
		return b.err
	case <-time.After(patience):
		return errors.Join(errors.New("it did not stop"), b.Kill())
	}
}

func (b *background) output() string { return readText(b.logPath) }

func readText(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "never happened: %s", what)
	}
}

// alive is false for a zombie too, which is all that is left where nothing reaps orphans.
func alive(pid int) bool {
	state := processField(pid, "stat")
	return state != "" && state[0] != 'Z'
}

// processField returns a column of ps, or nothing if there is no such process.
func processField(pid int, column string) string {
	text, err := exec.Command("ps", "-ww", "-o", column+"=", "-p", strconv.Itoa(pid)).Output()
	if errors.Is(err, exec.ErrNotFound) {
		panic(err)
	}
	return strings.TrimSpace(string(text))
}

// get returns the body of a successful answer, or nothing.
func get(url string) string {
	response, err := (&http.Client{Timeout: patience}).Get(url)
	if err != nil {
		return ""
	}
	body, err := io.ReadAll(response.Body)
	if errors.Join(err, response.Body.Close()) != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}
