package chain_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

// passkeySeal signs as a browser's authenticator does, with a new key.
func passkeySeal(t testing.TB, ceremony string, flags byte, digest chain.Hash) chain.Seal {
	key, err := ecdsa.GenerateKey(elliptic.P256(), crand.Reader)
	require.NoError(t, err)
	a := &chain.Assertion{
		Authenticator: append(make([]byte, 32), flags, 0, 0, 0, 1),
		Client:        []byte(`{"type":"` + ceremony + `","challenge":"` + base64.RawURLEncoding.EncodeToString(digest[:]) + `","origin":"https://game.example"}`),
	}
	client := sha256.Sum256(a.Client)
	message := sha256.Sum256(slices.Concat(a.Authenticator, client[:]))
	r, s, err := ecdsa.Sign(crand.Reader, key, message[:])
	require.NoError(t, err)
	seal := chain.Seal{Assertion: a}
	seal.Key, err = key.PublicKey.Bytes()
	require.NoError(t, err)
	r.FillBytes(seal.Signature[:32])
	s.FillBytes(seal.Signature[32:])
	return seal
}

var sealedBody = chain.TxBody{Ledger: 300, Operations: []chain.Operation{{Kind: "pay"}}, Payer: &chain.Address{2}, Proposal: 3}

// sealedTx has a key of each kind for its sender, and one for its payer.
func sealedTx(t testing.TB) *chain.Tx {
	tx, err := chain.NewTx(chain.Hash{1}, chain.AccountSigner(chain.Address{1}), sealedBody)
	require.NoError(t, err)
	tx, err = tx.WithSeal(chain.AsSender, passkeySeal(t, "webauthn.get", 1, tx.Digest(chain.AsSender)))
	require.NoError(t, err)
	for _, party := range []chain.Party{chain.AsSender, chain.AsPayer} {
		seal, _ := chain.NewPrivateKey().Seal(t.Context(), tx.Digest(party))
		tx, err = tx.WithSeal(party, seal)
		require.NoError(t, err)
	}
	return tx
}

func holds(raw []byte) bool {
	tx, err := chain.ParseTx(chain.Hash{1}, raw)
	return err == nil && len(chain.VerifyTxs([]*chain.Tx{tx})) == 0
}

func TestNoByteOfASealedTransactionCanChange(t *testing.T) {
	tx := sealedTx(t)
	require.True(t, holds(tx.Raw))
	require.False(t, holds(tx.Unsigned().Raw))
	require.Equal(t, tx.ID, sealedTx(t).ID, "other keys sign the same id")
	together, err := chain.ParseTxs(chain.Hash{1}, [][]byte{tx.Raw})
	require.NoError(t, err)
	require.Equal(t, []any{tx.ID, chain.Address{1}}, []any{together[0].ID, together[0].Sender})
	for i := range tx.Raw {
		changed := slices.Clone(tx.Raw)
		changed[i] ^= 1 << (i % 8)
		require.False(t, holds(changed) || holds(tx.Raw[:i]), "byte %d", i)
	}
	bare, err := chain.NewTx(chain.Hash{1}, tx.Signer, sealedBody)
	require.NoError(t, err)
	require.False(t, holds(bare.Raw))
	_, err = chain.SignTx(chain.Hash{1}, chain.NewPrivateKey(), sealedBody)
	require.ErrorContains(t, err, "must name its sender", "a plain transaction has no room for its payer's consent")
}

func TestASignatureCountsOnlyForWhatItsKeyWasAsked(t *testing.T) {
	tx := sealedTx(t)
	moved, err := tx.WithSeal(chain.AsSender, tx.Seals[chain.AsPayer].List[0])
	require.NoError(t, err)
	require.False(t, holds(moved.Raw))

	digest := tx.Digest(chain.AsSender)
	require.False(t, new(passkeySeal(t, "webauthn.create", 1, digest)).Verify(digest))
	require.False(t, new(passkeySeal(t, "webauthn.get", 0, digest)).Verify(digest), "no user was present")
	require.False(t, new(passkeySeal(t, "webauthn.get", 1, chain.Hash{})).Verify(digest))

	list := &tx.Seals[chain.AsSender].List
	*list = append(*list, (*list)[1])
	_, err = chain.ParseTx(chain.Hash{1}, tx.Unsigned().Raw)
	require.ErrorContains(t, err, "repeated")
}

func TestAMixedBatchFindsWhatSingleChecksDo(t *testing.T) {
	plain, err := chain.SignTx(chain.Hash{1}, chain.NewPrivateKey(), chain.TxBody{Operations: sealedBody.Operations})
	require.NoError(t, err)
	sealed := sealedTx(t)
	kinds := []*chain.Tx{plain, sealed, plain.Unsigned(), sealed.Unsigned()}
	for _, seal := range sealed.Seals[chain.AsSender].List {
		seal.Signature[40]++
		spoiled, err := sealed.WithSeal(chain.AsSender, seal)
		require.NoError(t, err)
		kinds = append(kinds, spoiled)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for skip := range 40 {
		var txs []*chain.Tx
		var want []int
		for i, next := 0, 0; i < 50; i++ {
			kind := random.IntN(2 + (len(kinds)-2)*random.IntN(2))
			if txs = append(txs, kinds[kind]); kind >= 2 && i >= next {
				want, next = append(want, i), i+1+skip%5
			}
		}
		require.Equal(t, want, chain.VerifyTxsSkipping(txs, func(bad int) int { return bad + 1 + skip%5 }))
	}
}

func TestASharedAddressShowsThatItIsOneAndNamesItsHome(t *testing.T) {
	address := chain.SharedAddress(70_000, []byte("seed"))
	home, isShared := address.Home()
	require.True(t, isShared && strings.HasPrefix(address.String(), "hb1shared"))
	require.EqualValues(t, 70_000, home)
}

func BenchmarkPasskey(b *testing.B) {
	seal := passkeySeal(b, "webauthn.get", 1, chain.Hash{1})
	for b.Loop() {
		if !seal.Verify(chain.Hash{1}) {
			b.Fatal("the seal does not hold")
		}
	}
}
