package signed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/signer"
)

var (
	ownKey  = chain.KeyFromSeed([32]byte{1})
	members = []chain.Validator{{Name: "north", Power: 1, Key: ownKey.Public()}}
)

func ledgerIn(h home.Home, id chain.LedgerID, launchedAt uint64) Ledger {
	return Apart(h, &chain.Genesis{Domain: chain.Domain{Network: chain.Hash{7}, Ledger: id}, Validators: members, ProviderHeight: launchedAt})
}

// askOnce opens the ledger's signer for one request.
func askOnce(t *testing.T, l Ledger, request *signer.Request) *signer.Reply {
	opened, err := l.Open(signer.Config{Keys: []chain.PrivateKey{ownKey}})
	require.NoError(t, err)
	reply, err := signer.Ask(opened, request)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	return reply
}

func recall(t *testing.T, l Ledger) *signer.Reply {
	return askOnce(t, l, &signer.Request{Recall: &signer.Recall{}})
}

func vote(t *testing.T, l Ledger, kind chain.Kind, height uint64, block chain.Hash) {
	statement := chain.Statement{Kind: kind, Position: chain.Position{Height: height}, Block: block}
	askOnce(t, l, &signer.Request{Vote: &signer.Vote{Key: ownKey.Public(), Statements: []chain.Statement{statement}}})
}

func TestForgettingTheProviderMakesNoOlderConsumerLookNew(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, os.Mkdir(h.Path("genesis"), 0o700))
	provider := ledgerIn(h, chain.ProviderID, 0)
	require.NoError(t, provider.Forget())
	require.True(t, recall(t, ledgerIn(h, 1, 50)).Memory.Lost)

	vote(t, provider, chain.KindSkip, 1, chain.Hash{})
	require.True(t, recall(t, ledgerIn(h, 2, 50)).Memory.Lost, "a node skips before it knows how far the ledger has got")

	vote(t, provider, chain.KindPrepare, 2, chain.Hash{1})
	require.True(t, recall(t, ledgerIn(h, 3, 1)).Memory.Lost)
	require.False(t, recall(t, ledgerIn(h, 4, 2)).Memory.Lost)
}

func TestARecordFromAnotherBootIsUnsureUntilItsOperatorOrItsNodeSaysOtherwise(t *testing.T) {
	h := home.Home(t.TempDir())
	provider := ledgerIn(h, chain.ProviderID, 0)
	require.NoError(t, Begin(h, chain.ProviderID, ownKey.Public()))
	for _, reassure := range []func(){
		func() { require.NoError(t, provider.ConfirmMove()) },
		func() { askOnce(t, provider, &signer.Request{Recover: new(signer.Recover)}) },
		func() { vote(t, provider, chain.KindPrepare, 1, chain.Hash{1}) },
	} {
		require.NoError(t, change(h, chain.ProviderID, signer.Doubt))
		vote(t, provider, chain.KindSkip, 1, chain.Hash{})
		require.True(t, recall(t, provider).Standing.Lost && provider.IsCopy())
		reassure()
		require.False(t, recall(t, provider).Standing.Lost || provider.IsCopy())
	}
}

func TestARecordThatNoSignerHasOpenedSinceACommandIsUnsureAfterAReboot(t *testing.T) {
	boot, err := presentBoot()
	require.NoError(t, err)
	begin := func(l Ledger) error { return Begin(l.Home, chain.ProviderID, ownKey.Public()) }
	for name, command := range map[string]func(Ledger) error{"init": begin, "moved": Ledger.ConfirmMove, "forget": Ledger.Forget} {
		t.Run(name, func(t *testing.T) {
			provider := ledgerIn(home.Home(t.TempDir()), chain.ProviderID, 0)
			folder := Folder(provider.Home, chain.ProviderID)
			require.NoError(t, os.Mkdir(provider.Home.Path("genesis"), 0o700))
			require.NoError(t, command(provider))
			require.False(t, signer.IsUnsure(folder, boot))
			require.True(t, signer.IsUnsure(folder, "next"))

			require.NoError(t, change(provider.Home, chain.ProviderID, signer.Doubt))
			require.NoError(t, begin(provider))
			require.True(t, signer.IsUnsure(folder, boot), "a new key says nothing of an old record")
		})
	}
}

func TestARecordThatNamesNoBootIsUnsure(t *testing.T) {
	boot, err := presentBoot()
	require.NoError(t, err)
	provider := ledgerIn(home.Home(t.TempDir()), chain.ProviderID, 0)
	require.NoError(t, Begin(provider.Home, chain.ProviderID, ownKey.Public()))
	vote(t, provider, chain.KindPrepare, 1, chain.Hash{1})
	// Release 0.4.0 leaves no mark.
	require.NoError(t, os.Remove(filepath.Join(Folder(provider.Home, chain.ProviderID), "boot-"+boot)))
	require.True(t, provider.IsCopy())
	require.True(t, recall(t, provider).Standing.Lost)

	require.NoError(t, provider.ConfirmMove())
	require.False(t, recall(t, provider).Standing.Lost)
}

func TestAConsumerThatARolledBackSignerMayHaveRunBeginsUnsure(t *testing.T) {
	h := home.Home(t.TempDir())
	provider := ledgerIn(h, chain.ProviderID, 0)
	require.NoError(t, Begin(h, chain.ProviderID, ownKey.Public()))
	beginsUnsure := func(id chain.LedgerID, launchedAt uint64) bool {
		reply := recall(t, ledgerIn(h, id, launchedAt))
		require.False(t, reply.Memory.Lost)
		return reply.Standing.Lost
	}
	require.False(t, beginsUnsure(1, 1))

	require.NoError(t, change(h, chain.ProviderID, signer.Doubt))
	require.True(t, beginsUnsure(2, 50))

	askOnce(t, provider, &signer.Request{Recover: new(signer.Recover)})
	require.True(t, beginsUnsure(3, 50), "the node may still be running its log")

	vote(t, provider, chain.KindPrepare, 2, chain.Hash{1})
	require.True(t, beginsUnsure(4, 1))
	require.False(t, beginsUnsure(5, 2))
}
