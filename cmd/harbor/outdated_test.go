package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/supervisor"
)

func TestARestartOnANewReleaseReplacesTheSupervisorToo(t *testing.T) {
	s := found(t, "north")[0]
	link, built, newer := filepath.Join(s.dir, "harbor"), filepath.Join(bin, "harbor"), filepath.Join(s.dir, "newer")
	repoint(t, link, built)
	command := s.command(context.Background(), "harbor validator run")
	command.Path, command.Args[0] = link, link
	s.watch(command)
	started := ask[supervisor.Status](s, "harbor validator status --wait "+patience.String()).Started
	restart := func() supervisor.Status { return ask[supervisor.Status](s, "harbor validator restart") }
	require.Equal(t, started, restart().Started, "the release is the same")

	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] || exec %[1]q \"$@\"\n%[1]q \"$@\" | sed 's/\"version\": *\"/&9/'\n", built)
	require.NoError(t, os.WriteFile(newer, []byte(script), 0o700))
	repoint(t, link, newer)
	s.run("harbor validator restart --at 2999-01-01T00:00:00Z")
	require.Equal(t, started, restart().Started, "the plan will replace it")

	s.run("harbor validator restart --cancel")
	after := restart()
	require.True(t, after.Started.After(started), "the old supervisor still runs")
	require.True(t, after.Ready)
}
