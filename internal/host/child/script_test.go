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

func TestAChildThatSendsTooLongAMessageIsEnded(t *testing.T) {
	command := child.Command{Program: "sh", Args: []string{"-c", `{ printf '"'; head -c 40000000 /dev/zero | tr '\0' x; echo '"'; } >&0`}, Output: os.Stderr}
	process, err := child.Start(command, func(string) { t.Error("it was received") })
	require.NoError(t, err)
	require.ErrorContains(t, process.Err(), "a message of over")
}

func TestOnlyTheStartOfALongOutputIsKept(t *testing.T) {
	printed, err := child.Output(t.Context(), nil, "head", "-c", "3000000", "/dev/zero")
	require.NoError(t, err)
	require.Equal(t, 1<<20, len(printed)) //nolint:testifylint // Len would print it all.
}
