package queryprocess

import (
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

// A trace keeps the start of what a child writes to standard error, where Go reports a fatal fault.
type trace struct {
	pipe    *os.File
	copying sync.WaitGroup

	mutex sync.Mutex
	text  []byte
}

func (t *trace) follow(pipe *os.File) {
	t.pipe = pipe
	t.copying.Go(func() { _, _ = io.Copy(t, pipe) }) // It ends with the child or with finish.
}

// finish reads what a child that has exited has left in the pipe. It does not wait for the pipe's end, which a process
// that the child has started may hold. Only a second call meets errors.
func (t *trace) finish() {
	defer closeAll(t.pipe)
	_ = t.pipe.SetReadDeadline(time.Now())
	t.copying.Wait()
	if raw, err := t.pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			rest := make([]byte, maxTraceBytes)
			size, _ := syscall.Read(int(descriptor), rest) // An empty pipe fails at once.
			_, _ = t.Write(rest[:max(size, 0)])
		})
	}
}

func (t *trace) Write(text []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.text = append(t.text, text[:min(len(text), maxTraceBytes-len(t.text))]...)
	return len(text), nil
}

func (t *trace) take() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	text := string(t.text)
	t.text = nil
	return text
}
