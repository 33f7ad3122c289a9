package chain

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/stretchr/testify/require"

	"harbor/codec"
)

func TestACertificateMustBeWhollyGenuineAndAQuorum(t *testing.T) {
	set := testSet(t, 150)
	statement := Statement{Kind: KindCommit, Position: Position{Height: 1}, Block: Hash{1}}
	good := testCertificate(set, statement, 101)
	require.NoError(t, good.Verify(testDomain, set))
	require.Error(t, good.Verify(Domain{Network: testDomain.Network, Ledger: 2}, set))

	for name, spoil := range map[string]func(*Certificate){
		"exactly two thirds":         func(c *Certificate) { *c = testCertificate(set, statement, 100) },
		"validator 150 of 150":       func(c *Certificate) { c.Signers[18] |= 1 << 6; c.Signatures = append(c.Signatures, Signature{}) },
		"bitmap too long":            func(c *Certificate) { c.Signers = append(c.Signers, 0) },
		"bitmap too short":           func(c *Certificate) { c.Signers = c.Signers[:13] },
		"junk after a valid quorum":  func(c *Certificate) { c.Signers[17] |= 1; c.Signatures = append(c.Signatures, c.Signatures[0]) },
		"a bit without a signature":  func(c *Certificate) { c.Signers[17] |= 1 },
		"a signature without a bit":  func(c *Certificate) { c.Signatures = append(c.Signatures, c.Signatures[0]) },
		"prepares passed as commits": func(c *Certificate) { c.Kind = KindPrepare },
		"another round":              func(c *Certificate) { c.Round++ },
	} {
		certificate := testCertificate(set, statement, 101)
		spoil(&certificate)
		require.Error(t, certificate.Verify(testDomain, set), name)
	}
}

func TestOneBadSignatureInABatchCostsTheOthersNothing(t *testing.T) {
	all := make([]Signed, batchSize+10)
	for i := range all {
		all[i] = Signed{testKey(1).Public(), Hash{1}, testKey(1).Sign(Hash{1})}
	}
	all[3].Digest, all[batchSize+1].Signature[63] = Hash{2}, 0xff
	require.Equal(t, []int{3, batchSize + 1}, VerifyAll(all))
	require.Empty(t, VerifyAll(nil))
}

func TestBatchAndSingleChecksAgreeOnAKeyOfSmallOrder(t *testing.T) {
	identity := PublicKey{1}
	odd := Signed{identity, Hash{9}, Signature{1}}
	require.True(t, identity.Verify(odd.Digest, odd.Signature))
	require.Empty(t, VerifyAll([]Signed{odd, odd}))
	require.Error(t, identity.CheckStrong())
	require.NoError(t, testKey(1).Public().CheckStrong())
}

func TestTheLastTransactionsOfABodyAreFoundInItsBytes(t *testing.T) {
	body := Body{Attendance: &Certificate{Signatures: make([]Signature, 3)}}
	for _, size := range []int{0, 1, 127, 128, MaxTxBytes - 1, MaxTxBytes} {
		body.Txs = append(body.Txs, make([]byte, size))
	}
	raw := body.Encode()
	for first := range len(body.Txs) + 1 {
		before := Body{Attendance: body.Attendance, Txs: body.Txs[:first]}
		require.Equal(t, len(before.Encode()), TxsOffset(raw, body.Txs[first:]), "from transaction %d", first)
	}
}

func TestEventsAreCountedWithoutDecoding(t *testing.T) {
	for _, count := range []int{0, 1, 200} {
		for _, failure := range []string{"", strings.Repeat("x", 32)} {
			encoded := codec.Encode(&Result{Failure: failure, Events: make([]Event, count)})
			require.Equal(t, uint32(count), CountEvents(encoded))
			for cut := range len(TxID{}) + len(failure) + 2 {
				require.Zero(t, CountEvents(encoded[:cut]))
			}
		}
	}
}

func TestEveryResultHasAProofThatFitsOnlyItsOwnPlace(t *testing.T) {
	for count := 1; count <= 20; count++ {
		var encoded [][]byte
		for i := range count {
			encoded = append(encoded, codec.Encode(&Result{Tx: TxID{byte(i)}}))
		}
		tree := NewResultTree(encoded)
		header := &Header{TxCount: uint32(count - 1), Results: tree.Root()}
		for i := range uint32(count) {
			for claimed := range uint32(count + 2) {
				proven := ProvenResult{Result{Tx: TxID{byte(i)}}, claimed, tree.Prove(i)}
				require.Equal(t, claimed == i, proven.Verify(header) == nil, "result %d of %d as %d", i, count, claimed)
			}
		}
	}
}

func TestAMistypedAddressIsRefusedWithTheCause(t *testing.T) {
	address := testKey(1).Address()
	for _, text := range []string{address.String(), strings.ToUpper(address.String())} {
		parsed, err := ParseAddress(text)
		require.NoError(t, err)
		require.Equal(t, address, parsed)
	}
	groups, _ := bech32.ConvertBits(address[:], 8, 5, true)
	plainBech32, _ := bech32.Encode(addressPrefix, groups)
	foreign, _ := bech32.EncodeM("cosmos", groups)
	swapped := []byte(address.String())
	swapped[4], swapped[5] = swapped[5], swapped[4]
	for text, cause := range map[string]string{
		string(swapped): "wrong checksum", plainBech32: "wrong checksum", foreign: "not an address", "": "not an address",
	} {
		_, err := ParseAddress(text)
		require.ErrorContains(t, err, cause, text)
	}
}

func TestAnIDTellsTheExpiryAndIgnoresTheSignature(t *testing.T) {
	tx := testTx(t, nil, "")
	require.Equal(t, tx.Guard.Expiry, tx.ID.Expiry())
	altered := bytes.Clone(tx.Raw)
	altered[len(altered)-40] ^= 1
	twin, err := ParseTx(testDomain.Network, altered)
	require.NoError(t, err)
	elsewhere, err := ParseTx(Hash{}, tx.Raw)
	require.NoError(t, err)
	require.Equal(t, tx.ID, twin.ID)
	require.Equal(t, []int{1, 2}, VerifyTxs([]*Tx{tx, twin, elsewhere}))
}

func TestSettingsAreReadAsPeopleTypeThem(t *testing.T) {
	s := DevnetSettings()
	for name, text := range map[string]string{
		"trust_period": "20s", "unbonding_period": "21d", "retire_after": "never", "downtime_slash": "0.0125%",
		"downtime_window": "40", "downtime_outcome": "jail",
	} {
		require.NoError(t, s.Set(name, text))
	}
	require.NoError(t, s.Check())
	require.Equal(t, "20s 21d never 0.0125% 40 jail",
		fmt.Sprint(s.TrustPeriod, s.UnbondingPeriod, s.RetireAfter, s.DowntimeSlash, s.DowntimeWindow)+" "+s.DowntimeOutcome)

	for name, text := range map[string]string{
		"trust_period": "-1s", "maturity_period": "20", "downtime_slash": "0.05", "double_sign_slash": "101%", "trust": "1s",
	} {
		require.ErrorContains(t, s.Set(name, text), name)
	}
}

func TestAPeriodLongerThanUnbondingIsRefusedByName(t *testing.T) {
	for _, name := range []string{"maturity_period", "trust_period"} {
		s := DefaultSettings()
		require.NoError(t, s.Check())
		require.NoError(t, s.Set(name, "22d"))
		require.ErrorContains(t, s.Check(), name)
	}
}

func TestAFractionOfTheLargestAmountIsExact(t *testing.T) {
	require.Equal(t, uint64(450_359_962_737_049), (5 * Percent).Of(MaxAmount))
	require.Equal(t, MaxAmount, Whole.Of(MaxAmount))
}

func FuzzParseTx(f *testing.F) {
	f.Add(testTx(f, &TxID{1}, "memo").Raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if tx, err := ParseTx(testDomain.Network, raw); err == nil {
			require.Equal(t, raw[:len(raw)-len(Signature{})], codec.Encode(&tx.TxBody))
			require.Equal(t, tx.Guard.Expiry, tx.ID.Expiry())
		}
	})
}

func FuzzCertificate(f *testing.F) {
	set := testSet(f, 4)
	statement := Statement{Kind: KindCommit, Block: Hash{1}}
	f.Add(codec.Encode(new(testCertificate(set, statement, 3))))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if c, err := codec.Decode[Certificate](raw); err == nil && c.Verify(testDomain, set) == nil {
			require.Equal(t, statement, c.Statement)
		}
	})
}
