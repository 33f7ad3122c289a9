package sim

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"
)

var fingerprints = flag.Int("fingerprints", 0, "print the fingerprints of this many storms, and of an eighth as many random exams")

// A change that only moves code must print the same lines as its parent. Each sums up every message of a run, and so every block.
func BenchmarkFingerprints(b *testing.B) {
	printEachSeed(b, *fingerprints, func(seed uint64) string {
		outcome := Run(seed, nil)
		return fmt.Sprintln("storm", seed, outcome.Fingerprint, outcome.Blocks, outcome.Violation)
	})
	printEachSeed(b, *fingerprints/8, func(seed uint64) string {
		report, err := DrawExam(seed).Run(b.Context(), nil)
		if err != nil {
			return fmt.Sprintln("exam", seed, err)
		}
		return fmt.Sprintln("exam", seed, report.Fingerprint)
	})
}

func printEachSeed(b *testing.B, runs int, play func(seed uint64) string) {
	lines := make([]string, runs)
	eachSeed(b.Context(), 1, runs, runtime.GOMAXPROCS(0), play, func(seed uint64, line string) bool {
		lines[seed-1] = line
		return true
	})
	fmt.Print(strings.Join(lines, ""))
}
