package shelf

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"harbor/chain"
	"harbor/internal/sandbox"
	"harbor/internal/sleep"
)

// Limits bound the compiling of a module, which its size does not. They differ from the sandbox's other limits in that
// two machines may disagree on them. So they may withhold an approval, and never decide a block.
type Limits struct {
	// Processor is time spent computing, so a busy machine refuses no more than an idle one.
	Processor   time.Duration
	MemoryBytes uint64
}

// ForApproval is about eight times the processor time and five times the memory that examples/auction takes.
var ForApproval = Limits{Processor: 30 * time.Second, MemoryBytes: 1 << 30}

// A Label is what a module calls itself.
type Label struct {
	Application string `json:"application"`
	Version     uint32 `json:"version"`
}

// Compile compiles a module and runs its main function, in a child process, unless that has been done. Zero limits are
// none. If the module is at fault, sandbox.IsRefusal is true of the error. The program must have called ServeCompiler.
func (s Shelf) Compile(ctx context.Context, hash chain.Hash, limits Limits) (Label, error) {
	if label, err := s.unseal(hash); err == nil {
		return label, nil
	}
	text, err := runCompiler(ctx, order{s, hash, limits})
	var result outcome
	if err == nil {
		err = json.Unmarshal(text, &result)
	}
	switch {
	case err != nil:
		return Label{}, fmt.Errorf("the process that compiles modules failed: %w", err)
	case result.Refusal != "":
		return Label{}, result.Refusal
	}
	return result.Label, nil
}

// AwaitCompiled reports whether a module is compiled, once any process that is compiling it has finished.
func (s Shelf) AwaitCompiled(ctx context.Context, hash chain.Hash) bool {
	defer s.takeTurn(ctx, hash)()
	_, err := s.unseal(hash)
	return err == nil
}

// takeTurn spares work, since a supervisor and its node often want a module at the same moment. One compiles, and the other
// finds the result. It goes ahead after a while in any case, so a node that is paused holds up nobody.
func (s Shelf) takeTurn(ctx context.Context, hash chain.Hash) (end func()) {
	file, err := s.Open(hash)
	if err != nil {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, ForApproval.Processor)
	defer cancel()
	for isAlive := true; isAlive && errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK); {
		isAlive = sleep.For(ctx, 50*time.Millisecond)
	}
	return func() { _ = file.Close() }
}

func runCompiler(ctx context.Context, o order) ([]byte, error) {
	text, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	program, err := RunningProgram()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, program, compilerArgument, string(text))
	// The child needs no secret of its parent's, and idle cores that collect garbage would count against its time.
	command.Args[0], command.Env = os.Args[0], []string{"GOMAXPROCS=2"}
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	out, err := command.Output()
	if failed, is := errors.AsType[*exec.ExitError](err); is {
		err = fmt.Errorf("%w: %.300q", err, bytes.TrimSpace(failed.Stderr))
	}
	return out, err
}

// RunningProgram returns a path that starts this very program again. It avoids the path that the program was installed
// at where it can, since after an upgrade that may hold another version.
func RunningProgram() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

// Load readies a module that a quorum has approved, whatever compiling it takes. A child does that work all the same,
// which keeps its memory out of this process.
func (s Shelf) Load(ctx context.Context, hash chain.Hash, options sandbox.Options) (*sandbox.Module, error) {
	code, err := s.Read(hash)
	if err != nil {
		return nil, err
	}
	if _, err := s.Compile(ctx, hash, Limits{}); err != nil {
		return nil, err
	}
	options.Cache, options.Reread = s.compiledPath(hash), func() ([]byte, error) { return s.Read(hash) }
	return sandbox.Load(code, options)
}
