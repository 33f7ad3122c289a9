package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	lt "harbor/internal/ledger/ledgertest"
)

func retireFully(n *lt.Network, l *lt.Ledger) {
	n.Pass(provider.Motion{Retire: new(l.ID())})
	n.RunUntil(chain.Day, func() bool { return lineageOf(n, l).State == provider.StateRetired })
}

func lineageOf(n *lt.Network, l *lt.Ledger) provider.Lineage {
	return lt.Ask(n.Provider, provider.LineageQuery, provider.LedgerRequest{ID: l.ID()})
}

func TestALaunchThatWaitsDoesNotTakeARetiredName(t *testing.T) {
	n := lt.New(t, lt.Config{Consumers: []string{"quill"}})
	quill, byName := n.Consumer("quill"), provider.LedgerRequest{Name: "quill"}
	n.Step()
	retireFully(n, quill)
	answers := func() []any {
		return []any{
			lt.Ask(n.Provider, provider.LedgerQuery, byName), lt.Ask(n.Provider, provider.GenesisQuery, byName),
			lt.Ask(n.Provider, provider.LineageQuery, byName), lt.Ask(n.Provider, transfer.LineQuery, transfer.LineRequest{Ledger: quill.ID()}),
		}
	}
	before := answers()
	for deposit, launch := range []provider.NewLedger{n.NewLedger("quill"), n.NewSuccessor("quill", quill)} {
		launch.Deposit = uint64(deposit)
		n.Do("carol", provider.Launch.With(launch))
		require.Equal(t, provider.StateLaunching, lt.Ask(n.Provider, provider.LedgerDetailQuery, byName).State)
		require.Equal(t, before, answers())
	}
}

func TestALineageNamesEachTakeoverAndItsHeight(t *testing.T) {
	n := lt.New(t, lt.Config{Consumers: []string{"quill"}})
	line := []*lt.Ledger{n.Consumer("quill")}
	for _, name := range []string{"quill", "heir"} {
		last := line[len(line)-1]
		n.Step()
		retireFully(n, last)
		line = append(line, n.LaunchAs(n.NewSuccessor(name, last)))
	}
	stranger := n.Launch("quill")

	for i, successor := range line[1:] {
		before, after := lineageOf(n, line[i]), lineageOf(n, successor)
		require.Equal(t, &provider.Handover{Relative: after.Relative, Height: line[i].Head().Height}, before.Successor)
		require.Equal(t, &provider.Handover{Relative: before.Relative, Height: line[i].Head().Height}, after.Predecessor)
		require.Equal(t, line[0].ID(), after.Currency)
	}
	require.Nil(t, lineageOf(n, line[0]).Predecessor)
	require.Nil(t, lineageOf(n, line[2]).Successor)
	own := lineageOf(n, stranger)
	require.Equal(t, provider.Lineage{
		Relative: own.Relative, Currency: stranger.ID(), Namesakes: []provider.Relative{lineageOf(n, line[1]).Relative, lineageOf(n, line[0]).Relative},
	}, own)
}

func TestAHandoverHeightWaitsForTheThirdRules(t *testing.T) {
	n := lt.New(t, lt.Config{Consumers: []string{"quill"}, Rules: chain.AssetRules})
	quill := n.Consumer("quill")
	n.Step()
	retireFully(n, quill)
	launch := n.NewSuccessor("heir", quill)
	require.Equal(t, chain.AssetRules, launch.FirstRules())
	n.LaunchAs(launch)
	require.Zero(t, lineageOf(n, quill).Successor.Height)
	launch.HandoverHeight = 1
	require.Equal(t, chain.FairRules, launch.FirstRules())
}
