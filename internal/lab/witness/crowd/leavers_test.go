package crowd

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/witness/record"
)

func TestTheSweepExcusesOnlyTheSilentNodesOfValidatorsThatAreGone(t *testing.T) {
	const roster = `{"validators": [{"name": "up", "status": "active"}, {"name": "down", "status": "active"}, {"name": "jailed", "status": "jailed"},
		{"name": "lingers", "status": "left"}, {"name": "left", "status": "left"}, {"name": "banned", "status": "banned"}]}`
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(record.Answer{AnswerJSON: roster})
	}))
	defer up.Close()
	down := httptest.NewServer(http.NotFoundHandler())
	defer down.Close()
	out, err := record.Create(filepath.Join(t.TempDir(), "record"))
	require.NoError(t, err)
	defer func() { require.NoError(t, out.Close()) }()

	swept := func(config Config) (names []string) {
		l := new(ledger)
		for name, url := range map[string]string{"up": up.URL, "lingers": up.URL, "down": down.URL, "jailed": down.URL, "left": down.URL, "banned": down.URL} {
			l.nodes = append(l.nodes, &node{Node: record.Node{Validator: name}, url: url, out: out})
		}
		(&Crowd{config: config, out: out, ledgers: []*ledger{l}}).excuseLeavers(t.Context())
		for _, n := range l.nodes {
			names = append(names, n.Validator)
		}
		return names
	}
	require.ElementsMatch(t, []string{"up", "lingers", "down", "jailed"}, swept(Config{}))
	require.Len(t, swept(Config{OwnNetwork: true}), 6, "the witness stops none of its own for good")
}
