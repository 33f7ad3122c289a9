package verdict

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/lab/witness/record"
)

// fixture is a real run, with a wipe, power cuts, a double-sign and a halt. This makes another:
//
//	go run ./internal/lab/witness -seed 1 -duration 75s -rate 0 -consumers tessel -clients 1 -pause 250ms -copies 0
const fixture = "testdata/record.jsonl.gz"

func load(t *testing.T) *Evidence {
	t.Helper()
	e, err := Load(fixture)
	require.NoError(t, err)
	return e
}

func TestARealRunPassesEveryCheck(t *testing.T) {
	e := load(t)
	var report strings.Builder
	require.Zero(t, e.Report(&report), report.String())
	for _, c := range checks {
		require.NotEmpty(t, e.apply(c.run).seen, "%q looked at nothing", c.promise)
	}
}

func TestEachCheckCatchesADoctoredRecord(t *testing.T) {
	tested := map[string]bool{}
	for _, d := range doctorings {
		index := slices.IndexFunc(checks, func(c check) bool { return strings.Contains(c.promise, d.promise) })
		tested[checks[index].promise] = true
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			e := load(t)
			d.doctor(e)
			require.Contains(t, strings.Join(e.apply(checks[index].run).violations, "\n"), d.want)
			require.Positive(t, e.Report(io.Discard))
		})
	}
	require.Len(t, tested, len(checks))
}

func TestALostDiskExcusesOnlyItsOwnValidator(t *testing.T) {
	for validator, violations := range map[string]int{"v0": 0, "v1": 1} {
		e := load(t)
		told := source{Node: record.Node{Validator: "v0", Ledger: "tessel"}, start: 1, end: 2}
		asked := source{Node: told.Node, start: 5, end: 6}
		e.claims = []claim{{told, chain.TxID{}, record.Succeeded}, {asked, chain.TxID{}, "unknown"}}
		e.notes = append(e.notes, note{record.Note{Kind: record.NoteDataLost, Validator: validator}, 3, 4})
		require.Len(t, e.apply((*Evidence).noGoingBack).violations, violations)
	}
}

func TestAReplayingNodeMayAnswerSubmitFromALowerHeight(t *testing.T) {
	e := load(t)
	for _, answer := range []record.Answer{
		{Refusals: []record.Refusal{{Code: "catching_up"}}},
		{Accepted: []chain.TxID{tessel(e).find(hasTxs).txs[0].ID}},
	} {
		submitAfterRestart(e, answer)
		require.Empty(t, e.apply((*Evidence).noGoingBack).violations)
	}
}

func FuzzLoad(f *testing.F) {
	setup := `{"setup":{"geneses":[{"name":"provider"}]}}`
	f.Add(setup)
	f.Add(setup + `{"exchange":{"ledger":"provider","call":"GetBlocks","request":{"with_body":true},` +
		`"answer":{"blocks":[{"block":{"header":{"height":"1"}},"body":"AAAA","results":["AA=="]}]}}}`)
	f.Fuzz(func(t *testing.T, lines string) {
		var zipped bytes.Buffer
		zipper := gzip.NewWriter(&zipped)
		_, err := zipper.Write([]byte(lines))
		require.NoError(t, err)
		require.NoError(t, zipper.Close())
		path := filepath.Join(t.TempDir(), "record")
		require.NoError(t, os.WriteFile(path, zipped.Bytes(), 0o600))
		if e, err := Load(path); err == nil {
			require.NotEmpty(t, e.ledgers)
		}
	})
}
