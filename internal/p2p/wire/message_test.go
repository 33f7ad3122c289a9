package wire

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

var update = flag.Bool("update", false, "write testdata/messages.txt anew, which calls for a new version of the peer links")

// samples has every kind of message, and in each no two fields of one type are equal.
func samples() []*Message {
	position := chain.Position{Height: 1, Round: 2}
	statement := chain.Statement{Kind: chain.KindPrepare, Position: position, Block: chain.Hash{3}}
	vote := chain.Vote{Statement: statement, Signer: 4, Signature: chain.Signature{5}}
	certificate := chain.Certificate{Statement: statement, Signers: chain.Bytes{6}, Signatures: []chain.Signature{{7}}}
	header := chain.Header{
		Version: 1, Domain: chain.Domain{Network: chain.Hash{8}, Ledger: 9}, Height: 10, Time: 11, Parent: chain.Hash{12},
		Leader: "v13", Body: chain.Hash{14}, TxCount: 15, Results: chain.Hash{16}, State: chain.Hash{17},
	}
	certified := &chain.CertifiedHeader{Header: header, Certificate: certificate}
	part := BlockPart{
		Position: position, Number: 18, IsAhead: true, Whole: []byte{19}, Size: 20, Needed: 21,
		Shards: []ShardName{{Hash: [16]byte{22}, Helper: 23}}, Signature: chain.Signature{24},
	}
	wantBlock, wantChunk := WantBlock{Height: 25, Part: PartAll}, WantChunk{Height: 26, Piece: 27}
	whereabouts := chain.Whereabouts{Key: chain.PublicKey{74}, Position: position, Unlocked: true, Signature: chain.Signature{75}}
	return []*Message{
		{Status: &Status{Position: position, Locked: 28, First: 29, Final: 30, Snapshots: []uint64{31, 32}, Ask: true, Rules: 33}},
		{Proposal: &Proposal{Vote: vote, Header: header, Lock: &certificate, Parts: 34, Collectors: []uint8{35}, Spare: 55, Seal: chain.Signature{58}}},
		{Part: &part},
		{Shard: &Shard{Of: part, Index: 36, PassOn: true, Data: []byte{37}}},
		{WantShards: &WantShards{Position: position, Part: 38, Held: []uint8{39}}},
		{Vote: &Vote{Vote: vote, Subscribe: true, Window: 56, Onward: []chain.PublicKey{{59}}, Seal: &chain.Signature{60}}},
		{Certificate: &certificate},
		{Forward: &Forward{Txs: [][]byte{{40}}, Delivery: &chain.Delivery{Evidence: &chain.Evidence{Ledger: 41, First: vote, Anchor: certified}}, Adopt: true}},
		{WantCandidate: &WantCandidate{Height: 42, Hash: chain.Hash{43}}},
		{Candidate: &Candidate{Header: header, Body: []byte{44}}},
		{WantBlock: &wantBlock},
		{Block: &Block{
			WantBlock: wantBlock, Header: certified, Body: []byte{45}, Results: [][]byte{{46}},
			Signers: []chain.Validator{{Name: "v47", Power: 48, Key: chain.PublicKey{49}, Operator: chain.Address{50}, Address: "host:51"}},
		}},
		{WantChunk: &wantChunk},
		{Chunk: &Chunk{WantChunk: wantChunk, Data: []byte{52}}},
		{Window: &Window{Rate: 57}},
		{Seek: &Seek{Position: position, Proposal: true}},
		{Brought: &Brought{Part: &part}},
		{Ride: &Ride{Position: position, Hears: []byte{61}, Ends: true}},
		{Echo: &Echo{Number: 62, Height: 63}},
		{Call: &Call{Nonce: chain.Hash{64}, Onward: []chain.PublicKey{{65}}}},
		{Answer: &Answer{Nonce: chain.Hash{66}, Position: position, Lost: true, Key: chain.PublicKey{67}, Signature: chain.Signature{68}}},
		{Late: &Late{}},
		{Lost: &Lost{}},
		{Idle: &Idle{Position: position, Lost: true}},
		{Spare: &Spare{}},
		{Nonce: &Nonce{Hash: chain.Hash{76}}},
		{WantWhereabouts: &WantWhereabouts{Nonce: chain.Hash{77}}},
		{Whereabouts: &Whereabouts{Nonce: chain.Hash{78}, Signed: whereabouts}},
		{WantStanding: &WantStanding{Nonce: chain.Hash{79}}},
		{Standing: &Standing{
			Nonce: chain.Hash{80}, Height: 81, Trail: chain.Trail{{Before: chain.Bytes{82}, After: chain.Bytes{83}}},
			Whereabouts: []chain.Whereabouts{whereabouts},
		}},
		{Lock: &Lock{Nonce: chain.Hash{84}, Position: position, Locked: 85, Key: chain.PublicKey{86}, Signature: chain.Signature{87}}},
		{Demand: &Credit{Height: 84, Bytes: 85, Backlog: true}},
		{Credit: &Credit{Height: 86, Bytes: 87}},
		{Probe: &Probe{Number: 88, IsAnswer: true, Padding: []byte{89}}},
		{Skips: &chain.Certificate{Statement: chain.Statement{Kind: chain.KindSkip, Position: position}, Signers: []byte{1}, Signatures: []chain.Signature{{90}}}},
		{EarlyVote: &EarlyVote{Vote: chain.Vote{Statement: chain.Statement{Kind: chain.KindPrepare, Position: position}}, Parent: chain.Hash{91}, Subscribe: true}},
	}
}

// Programs with one version of the peer links must agree on every byte.
func TestEveryMessageHasItsGoldenBytes(t *testing.T) {
	const golden = "testdata/messages.txt"
	var text strings.Builder
	require.Len(t, samples(), reflect.TypeFor[Message]().NumField(), "a kind of message has no sample")
	for i, m := range samples() {
		require.False(t, reflect.ValueOf(*m).Field(i).IsNil(), "the samples are not in the order of the fields")
		decoded, err := Decode(Encode(m))
		require.NoError(t, err)
		require.Equal(t, m, decoded)
		fmt.Fprintf(&text, "%s %x\n", reflect.TypeFor[Message]().Field(i).Name, Encode(m))
	}
	opening := &Opening{Time: 53, Rules: 54, Attendance: samples()[6].Certificate, Deliveries: []chain.Delivery{*samples()[7].Forward.Delivery}}
	fmt.Fprintf(&text, "Contents %x\n", (&Contents{Opening: opening}).Encode(nil))
	if *update {
		require.NoError(t, os.WriteFile(golden, []byte(text.String()), 0o600))
	}
	want, err := os.ReadFile(golden)
	require.NoError(t, err)
	require.Equal(t, string(want), text.String())
}

func TestAMessageHasExactlyOnePart(t *testing.T) {
	for _, m := range []*Message{{}, {WantBlock: &WantBlock{}, WantChunk: &WantChunk{}}} {
		_, err := Decode(Encode(m))
		require.ErrorContains(t, err, "exactly one part")
	}
}
