package child_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/child"
)

func TestKillingAScriptEndsWhatItStarted(t *testing.T) {
	// The inner shell holds the link, and never reads it.
	command := child.Command{Program: "sh", Args: []string{"-c", `sh -c 'echo 1 >&0; exec sleep 100'; exit`}, Output: os.Stderr}
	started := make(chan int, 1)
	process, err := child.Start(command, func(n int) { started <- n })
	require.NoError(t, err)
	<-started
	go process.Kill()
	select {
	case <-process.Done():
	case <-time.After(time.Minute):
		t.Fatal("the script's child lives on")
	}
}
