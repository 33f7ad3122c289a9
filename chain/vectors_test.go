package chain

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/codec"
)

var update = flag.Bool("update", false, "rewrite testdata/vectors.json, after a change of format version")

func testKey(i int) PrivateKey { return KeyFromSeed([32]byte{0: byte(i), 31: 7}) }

var testDomain = Domain{Network: Hash{0: 0xab, 31: 0xcd}, Ledger: 1}

func testSet(t testing.TB, count int) *Set {
	var members []Validator
	for i := range count {
		key := testKey(i)
		members = append(members, Validator{fmt.Sprintf("v%03d", i), 1000, key.Public(), key.Address(), fmt.Sprintf("host%d:26000", i)})
	}
	set, err := NewSet(members)
	require.NoError(t, err)
	return set
}

func testCertificate(set *Set, statement Statement, signers int) Certificate {
	var votes []Vote
	for i := range signers {
		votes = append(votes, SignVote(testDomain, testKey(i), i, statement))
	}
	return NewCertificate(set, votes)
}

func testTx(t testing.TB, after *TxID, memo string) *Tx {
	recipient := testKey(9).Address()
	tx, err := SignTx(testDomain.Network, testKey(8), TxBody{
		Ledger: testDomain.Ledger, Guard: Guard{Expiry: 1_800_000_060_000, Salt: 305_419_896}, MaxFee: 2, After: after, Memo: memo,
		Operations: []Operation{{Kind: "pay", Body: append(recipient[:], 25)}},
	})
	require.NoError(t, err)
	return tx
}

// TestPublishedVectors fails if any signed or hashed bytes change. Other clients test against the file.
func TestPublishedVectors(t *testing.T) {
	type txVector struct {
		Body  TxBody `json:"body"`
		Bytes Bytes  `json:"bytes"`
		ID    TxID   `json:"id"`
	}
	plain := testTx(t, nil, "")
	second := testTx(t, &plain.ID, "invoice №7")
	set, seed := testSet(t, 4), testKey(8).Seed()
	results := []Result{
		{Tx: plain.ID, Events: []Event{{Kind: EventTransfer, From: plain.Sender, To: testKey(9).Address(), Amount: 25}}},
		{Tx: second.ID, Failure: "insufficient_funds"},
		{Events: []Event{{Kind: "slash", From: plain.Sender, Amount: 50, Subject: "v002"}}},
	}
	var encoded [][]byte
	for i := range results {
		encoded = append(encoded, codec.Encode(&results[i]))
	}
	tree, body := NewResultTree(encoded), (&Body{Txs: [][]byte{plain.Raw, second.Raw}}).Encode()
	header := Header{
		Version: FormatVersion, Domain: testDomain, Height: 300, Time: 1_800_000_001_234, Parent: Hash{1}, Leader: "v001",
		Body: HashBody(body), TxCount: 2, Results: tree.Root(), State: Hash{2}, Signers: set.Hash(), ProviderHeight: 290,
		NextSigners: set.Hash(), NextProviderHeight: 291, MaturedThrough: 250, Log: LogEnd{}.Append([]byte("entry")),
	}
	commit := Statement{Kind: KindCommit, Position: Position{Height: 300, Round: 1}, Block: header.Hash()}
	receipt := struct {
		ProvenResult
		CertifiedHeader
	}{ProvenResult{results[0], 0, tree.Prove(0)}, CertifiedHeader{header, testCertificate(set, commit, 3)}}
	require.NoError(t, receipt.ProvenResult.Verify(&header))
	require.NoError(t, receipt.CertifiedHeader.Verify(testDomain, set))

	got, err := json.MarshalIndent(map[string]any{
		"network":      testDomain.Network,
		"key":          map[string]any{"seed": Bytes(seed[:]), "public": testKey(8).Public(), "address": testKey(8).Address()},
		"transactions": []txVector{{plain.TxBody, plain.Raw, plain.ID}, {second.TxBody, second.Raw, second.ID}},
		"set":          map[string]any{"members": set, "bytes": Bytes(set.Encode()), "hash": set.Hash()},
		"results":      map[string]any{"list": results, "first_bytes": Bytes(encoded[0]), "root": tree.Root()},
		"header":       map[string]any{"bytes": Bytes(codec.Encode(&header)), "hash": header.Hash(), "commit_digest": commit.Digest(testDomain)},
		"receipt":      receipt,
	}, "", "  ")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile("testdata/vectors.json", append(got, '\n'), 0o644))
	}
	want, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	require.JSONEq(t, string(want), string(got))
}
