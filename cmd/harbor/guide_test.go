package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/signingkeys"
)

var (
	guideStep = regexp.MustCompile(`(?m)^([a-z,]+)\$ (.+)$`)
	// guideAddress finds a host with its base port. An API's is 100 above that for peers.
	guideAddress = regexp.MustCompile(`([a-z]+\.example\.[a-z]+|127\.0\.0\.1):(\d+)`)
)

// A reader follows the operator's guide. Each host is a shell with a home of its own, and each
// address becomes a free one on loopback.
type reader struct {
	t       *testing.T
	shells  map[string]*shell
	running map[string]*background
	ports   devnet.Reservation
	places  map[string]devnet.Host
}

func (r *reader) shell(host string) *shell {
	if r.shells[host] == nil {
		r.shells[host] = newShell(r.t)
	}
	return r.shells[host]
}

func (r *reader) address(written string) string {
	parts := guideAddress.FindStringSubmatch(written)
	if _, chosen := r.places[parts[1]]; !chosen {
		free, err := r.ports.Choose(home.Home(r.t.TempDir()), 1)
		require.NoError(r.t, err)
		r.places[parts[1]] = free[0]
	}
	if strings.HasSuffix(parts[2], "100") {
		return r.places[parts[1]].API.String()
	}
	return r.places[parts[1]].Peer.String()
}

func (r *reader) follow(host, line string) {
	s, words := r.shell(host), strings.Fields(line)
	line = guideAddress.ReplaceAllStringFunc(line, r.address)
	if strings.Contains(line, "OPERATOR") {
		line = strings.ReplaceAll(line, "OPERATOR", ask[struct{ Address string }](r.shell("centre"), "harbor keys show centre").Address)
	}
	switch {
	case words[0] == "scp":
		target, _, _ := strings.Cut(words[2], ".")
		files, err := filepath.Glob(filepath.Join(s.dir, words[1]))
		require.NoError(r.t, err)
		require.NotEmpty(r.t, files)
		for _, file := range files {
			require.NoError(r.t, os.WriteFile(filepath.Join(r.shell(target).dir, filepath.Base(file)), []byte(readText(file)), 0o600))
		}
	case len(words) > 2 && words[2] == "run":
		r.running[host] = s.start(line)
	default:
		s.run(line)
	}
}

func TestTheOperatorsGuideWorksAsWritten(t *testing.T) {
	t.Parallel()
	r := &reader{t: t, shells: map[string]*shell{}, running: map[string]*background{}, places: map[string]devnet.Host{}}
	t.Cleanup(r.ports.Release)
	for _, step := range guideStep.FindAllStringSubmatch(readText("../../docs/operating.md"), -1) {
		t.Log(step[0])
		for host := range strings.SplitSeq(step[1], ",") {
			r.follow(host, step[2])
		}
	}
	north := r.shell("north")

	// With west gone, no block is final unless centre, east's new key and south's new address all serve.
	require.NoError(t, r.running["west"].stop(syscall.SIGTERM))
	north.run("harbor validator hold")
	north.run("harbor pay --ledger quill --from treasury --to north --amount 1")
	north.run("harbor validator release")
	north.run("harbor validator status --wait " + patience.String())

	follower := "http://" + r.address("127.0.0.1:8080")
	eventually(t, "the follower is ready", func() bool { return get(follower+"/readyz") != "" })
	require.EqualValues(t, 26, north.balance("north --node "+follower))

	for name, status := range map[string]string{"north": "active", "south": "active", "east": "active", "centre": "active", "west": "left"} {
		record := ask[provider.ValidatorDetail](north, "harbor validator show "+name)
		require.Equal(t, status, record.Status, name)
		require.Empty(t, record.Penalties, name)
	}
	require.Equal(t, r.address("south.example.net:27000"), ask[provider.Validator](north, "harbor validator show south").Address)
	quill := ask[provider.LedgerDetail](north, "harbor consumer show quill")
	require.Equal(t, []uint64{1, 1}, []uint64{quill.Terms.Fee, quill.StateTerms.Price}, "a real network's launch has prices")
	north.refused("harbor consumer launch empty --app payments --from treasury", "no funds to pay its fee")
	north.run("harbor-lab audit")

	require.NoError(t, home.WriteJSON(filepath.Join(north.dir, "evidence.json"), doubleSignWithOldKey(t, r.shell("east").home)))
	north.run("harbor evidence submit evidence.json")
	require.Equal(t, "banned", ask[provider.Validator](north, "harbor validator show east").Status)
}

// doubleSignWithOldKey signs two votes for Quill's first block, with the key that a validator had then.
func doubleSignWithOldKey(t *testing.T, h home.Home) *chain.Evidence {
	keys, err := signingkeys.Read(h)
	require.NoError(t, err)
	require.Len(t, keys, 2)
	geneses, err := h.Ledgers()
	require.NoError(t, err)
	quill := geneses[1]
	set, err := chain.NewSet(quill.Validators)
	require.NoError(t, err)
	seat, seated := set.ByKey(keys[1].Public())
	require.True(t, seated)
	vote := func(block byte) chain.Vote {
		statement := chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: 1}, Block: chain.Hash{block}}
		return chain.SignVote(quill.Domain, keys[1], seat, statement)
	}
	return &chain.Evidence{Ledger: quill.Ledger, First: vote(1), Second: vote(2)}
}
