package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lanes"
)

type signaturePath struct {
	Signatures string
	VectorOff  string `json:"vector_off"`
}

// wrap writes a program that runs harbor after some words of the shell, and returns its name beside harbor.
func (s *shell) wrap(name, words string) string {
	script := fmt.Sprintf("#!/bin/sh\nexec %s %q \"$@\"\n", words, filepath.Join(bin, "harbor"))
	// A child of the shell writes it, since a file that this process has open for writing cannot be run.
	write := exec.CommandContext(s.t.Context(), "sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, filepath.Join(bin, name), script)
	require.NoError(s.t, write.Run())
	return name
}

func TestValidatorsOnTheVectorPathAndOnTheLibrarysAgree(t *testing.T) {
	s := devnetShell(t)
	if path := ask[signaturePath](s, "harbor version"); path.Signatures != "vector" {
		require.NotContains(t, path.VectorOff, "self-test")
		t.Skip(path.VectorOff)
	}
	forced := s.wrap("harbor-library", "env "+lanes.Variable+"=off")
	require.Equal(t, signaturePath{"library", "HARBOR_VECTOR is off"}, ask[signaturePath](s, forced+" version"))

	// Neither half has a quorum, so every block needs both paths.
	s.run("harbor devnet up --consumers 1 --accounts 1000 --detach")
	onLibrary := []string{"v2", "v3"}
	for _, name := range onLibrary {
		h := devnet.ValidatorHome(s.home, name)
		config, err := supervisor.LoadConfig(h)
		require.NoError(t, err)
		config.Programs = map[string]string{"payments": filepath.Join(bin, forced)}
		config.ConfinedReads = []string{bin}
		require.NoError(t, config.Save(h))
		s.run("harbor validator restart " + name)
	}
	s.run("harbor-lab load --rate 300 --duration 4s")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")

	for _, node := range s.nodes() {
		metric, line := 1, "signatures are checked in vector lanes"
		if node.Ledger == "quill" && slices.Contains(onLibrary, node.Validator) {
			metric, line = 0, "signatures are checked by the library"
		}
		require.Contains(t, get(node.API+"/metrics"), fmt.Sprintf("harbor_vector_signatures{ledger=%q} %d", node.Ledger, metric))
		require.Contains(t, readText(devnet.LogPath(s.home, node.Validator)), line)
	}
	s.run("harbor-lab audit")
}

// A vector instruction that escaped the check of the processor would kill these programs.
func TestTheProgramRunsOnOlderProcessors(t *testing.T) {
	if _, err := exec.LookPath("qemu-x86_64"); runtime.GOARCH != "amd64" || err != nil {
		t.Skip("it needs amd64 and qemu-user")
	}
	s := devnetShell(t)
	if off := ask[signaturePath](s, "harbor version").VectorOff; off != "" && !strings.Contains(off, "AVX2") {
		t.Skip(off)
	}
	s.run(smallDevnet + " --detach")
	for processor, want := range map[string]signaturePath{"Haswell": {"vector", ""}, "Nehalem": {"library", "the processor lacks AVX2 or FMA"}} {
		emulated := s.wrap("harbor-"+processor, "qemu-x86_64 -cpu "+processor)
		require.Equal(t, want, ask[signaturePath](s, emulated+" version"))
		// The client checks the certificate of its receipt, which is a batch.
		s.run(emulated + " pay --ledger quill --from alice --to bob --amount 1")
	}
}
