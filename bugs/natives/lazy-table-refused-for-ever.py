#!/usr/bin/env python3
"""An honest native handler builds a table once, on first use, in 1.5 s of a processor. --control: in 0.3 s.
With HARBOR_SRC at release 0.4.0 it shows the old behaviour."""
import sys
sys.dont_write_bytecode = True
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

func main() { cli.Main(&app.Application{Name: "lazy", Version: 1, Operations: []app.AnyOperation{use}}) }
'''


def judge():
    with tempfile.TemporaryDirectory() as folder:
        with open(folder + "/main.go", "w") as file:
            file.write(APP % (300 if CONTROL else 1500))
        subprocess.run(["go", "build", "-buildvcs=false", "-o", folder + "/harbor", folder + "/main.go"], cwd=SRC, check=True)
        clientlib.BIN = folder
        with devnet("--validators 1 --consumers 0 --accounts 0") as net:
            net.run("consumer launch lazy --app lazy --from alice --fund alice=1000")
            tries = [net.attempt("tx call use 1 --ledger lazy --from alice") for _ in range(5)]
            say([t.returncode for t in tries])
            if all(t.returncode for t in tries):
                return f"all 5 calls are refused: {tries[-1].stderr[:200]}"


main(judge)
