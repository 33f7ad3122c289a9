"""A native application with a one-time set-up."""
import clientlib
from clientlib import *

APP = '''package main

import (
	"crypto/sha256"
	"sync"
	"syscall"
	"time"

	"harbor/app"
	"harbor/cli"
)

func used() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	return time.Duration(u.Utime.Nano())
}

// It stands for a verifying key or a table. Its value is the same everywhere.
var table = sync.OnceValue(func() int {
	for start := used(); used()-start < %d*time.Millisecond; {
		sha256.Sum256(make([]byte, 1<<16))
	}
	return 7
})

var use = app.NewOperation("use", func(*app.Context, uint64) error { table(); return nil })

// A large argument makes it too slow.
var work = app.NewOperation("work", func(_ *app.Context, n uint64) error {
	for range n {
		sha256.Sum256(make([]byte, 1<<16))
	}
	return nil
})

func main() { cli.Main(&app.Application{Name: "lazy", Version: 1, Operations: []app.AnyOperation{use, work}}) }
'''


def build(folder, milliseconds):
    with open(folder + "/main.go", "w") as file:
        file.write(APP % milliseconds)
    subprocess.run(["go", "build", "-buildvcs=false", "-o", folder + "/harbor", folder + "/main.go"], cwd=SRC, check=True)
    clientlib.BIN = folder
