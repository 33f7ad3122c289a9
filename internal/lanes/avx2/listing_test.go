//go:build goexperiment.simd && amd64

package avx2

import (
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// One AVX-512 instruction would kill every node on a processor such as Zen 3, and the compiler is free to choose one.
// An emulated processor shows only the paths that it takes, and QEMU 7 has no SHA instructions.
// All of AVX-512's begin with the byte 0x62.
func TestNoInstructionNeedsAVX512(t *testing.T) {
	for _, folder := range []string{"./field", "./edwards", "../../shorthash"} {
		requireNoAVX512(t, folder)
	}
}

func requireNoAVX512(t *testing.T, folder string) {
	listing, err := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", folder).CombinedOutput()
	require.NoError(t, err, string(listing))
	instruction := regexp.MustCompile(`(?m)^\t0x([0-9a-f]+) \d+ \(.*?\)\t([VK].*)$`)
	bytes := regexp.MustCompile(`(?m)^\t0x[0-9a-f]+((?: [0-9a-f]{2})+)  `)
	seen := 0
	for _, function := range strings.Split(string(listing), " STEXT ") {
		var code []string
		for _, line := range bytes.FindAllStringSubmatch(function, -1) {
			code = append(code, strings.Fields(line[1])...)
		}
		for _, line := range instruction.FindAllStringSubmatch(function, -1) {
			offset, err := strconv.ParseInt(line[1], 16, 0)
			require.NoError(t, err)
			require.NotEqual(t, "62", code[offset], line[2])
			require.NotEqual(t, byte('K'), line[2][0], line[2])
			seen++
		}
	}
	require.Positive(t, seen)
}

// Zen 3 and Haswell save all vector registers at each switch between SSE's instructions and AVX's. One SSE
// instruction in a carry made this code slower than the library there, and Zen 5 showed nothing of it.
func TestInnerLoopsHaveNoSSE(t *testing.T) {
	inner := regexp.MustCompile(`\.\(\*(Tight|Loose|adder|decoder)\)\.|\.(aim|pick|gather|scatter|addFromTables|addFromBuckets|hash96)$`)
	outer := regexp.MustCompile(`foldIn$|\(\*batch\)`)
	sse := regexp.MustCompile(`(?m)^\t0x\S+ \d+ \(.*?\)\t[^VK]\w+\t.*\bX\d+\b.*$`)
	for _, folder := range []string{"./field", "./edwards", "../field", "../edwards"} {
		listing, err := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", folder).CombinedOutput()
		require.NoError(t, err, string(listing))
		seen := 0
		for _, function := range strings.Split(string(listing), "\nharbor/") {
			if name, _, isCode := strings.Cut(function, " STEXT "); isCode && inner.MatchString(name) && !outer.MatchString(name) {
				require.Empty(t, sse.FindString(function), name)
				seen++
			}
		}
		require.Greater(t, seen, 5)
	}
}

// Hashing cannot avoid such switches, so it must clear the registers' upper halves first, and then leave them alone.
// Without that it is a hundred times slower on Intel's processors, and no slower on Zen 5.
func TestHashingRunsWithClearUpperHalves(t *testing.T) {
	listing, err := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", "../../shorthash").CombinedOutput()
	require.NoError(t, err, string(listing))
	_, rest, _ := strings.Cut(string(listing), "shorthash.sumPair STEXT ")
	sumPair, _, _ := strings.Cut(rest, " STEXT ")
	beforeHashing, _, hashes := strings.Cut(sumPair, "\tSHA256")
	require.True(t, hashes)
	require.Contains(t, beforeHashing, "\tVZEROUPPER")
	require.NotRegexp(t, `\b[YZ]\d+\b`, sumPair)
}
