package light

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

var updateVectors = flag.Bool("update", false, "rewrite testdata/standing.json")

// A standingVector is one call of Decide. Doubt is "signers" for ErrTooFar, and "next" for ErrNextSetDoubted.
type standingVector struct {
	Name     string     `json:"name"`
	Question Question   `json:"question"`
	Proof    *Proof     `json:"proof"`
	Signers  *chain.Set `json:"signers"`
	Next     *chain.Set `json:"next"`
	Standing Standing   `json:"standing"`
	Doubt    string     `json:"doubt"`
}

const provenHeight = 300

var standingDomain = chain.Domain{Network: chain.Hash{0xab}, Ledger: 1}

func numberedKey(number int) chain.PrivateKey { return chain.KeyFromSeed([32]byte{byte(number), 9}) }

func numberedSet(numbers ...int) *chain.Set {
	var members []chain.Validator
	for _, number := range numbers {
		key := numberedKey(number)
		members = append(members, chain.Validator{
			Name: fmt.Sprint("v", number), Power: 10, Key: key.Public(), Operator: key.Address(), Address: fmt.Sprintf("h%d:1", number),
		})
	}
	set, err := chain.NewSet(members)
	if err != nil {
		panic(err)
	}
	return set
}

// newStandingVector has a certified block that says nothing of the nonce, and a trail through one fold.
func newStandingVector() *standingVector {
	nonce, set := chain.Hash{7}, numberedSet(0, 1, 2, 3)
	v := &standingVector{
		Question: Question{Ledger: 1, Nonce: nonce, Checkpoint: Checkpoint{Network: standingDomain.Network, ProviderHeight: 50, Set: set}},
		Proof:    &Proof{Trail: chain.FoldOf([]chain.Hash{{5}, nonce, {6}}).Trail(1)}, Signers: set, Next: set,
	}
	v.certify(chain.Hash{2}, 3)
	return v
}

func (v *standingVector) folded() chain.Hash { return v.Proof.Trail.From(v.Question.Nonce) }

func (v *standingVector) certify(state chain.Hash, voters int) {
	header := chain.Header{
		Version: chain.FormatVersion, Domain: standingDomain, Height: provenHeight, Time: 1_800_000_000_000, Leader: "v0", State: state,
		Signers: v.Signers.Hash(), ProviderHeight: 50, NextSigners: v.Next.Hash(), NextProviderHeight: 51,
	}
	commit := chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: provenHeight}, Block: header.Hash()}
	var votes []chain.Vote
	for seat := range voters {
		votes = append(votes, chain.SignVote(standingDomain, numberedKey(seat), seat, commit))
	}
	v.Proof.Block = chain.CertifiedHeader{Header: header, Certificate: chain.NewCertificate(v.Signers, votes)}
}

func (v *standingVector) commitToNonce() { v.certify(v.folded(), 3) }

func (v *standingVector) answer(height uint64, unlocked bool, numbers ...int) {
	for _, number := range numbers {
		key, at := numberedKey(number), chain.Position{Height: height, Round: uint32(number % 2)}
		signature := key.Sign(chain.WhereaboutsDigest(standingDomain, v.folded(), at, unlocked))
		v.Proof.Whereabouts = append(v.Proof.Whereabouts, chain.Whereabouts{Key: key.Public(), Position: at, Unlocked: unlocked, Signature: signature})
	}
}

func (v *standingVector) rest(numbers ...int) { v.answer(provenHeight+1, true, numbers...) }

func (v *standingVector) handOver() {
	v.Next = numberedSet(4, 5, 6, 7)
	v.certify(chain.Hash{2}, 3)
}

func (v *standingVector) trustLater(numbers ...int) {
	v.Question.Checkpoint.ProviderHeight, v.Question.Checkpoint.Set = 90, numberedSet(numbers...)
}

var standingCases = []struct {
	name  string
	state State
	doubt string
	edit  func(v *standingVector)
}{
	{"a block commits to the nonce", Running, "", (*standingVector).commitToNonce},
	{"a block commits to another nonce", Unknown, "", func(v *standingVector) { v.commitToNonce(); v.Question.Nonce[1]++ }},
	{"a step of the trail is forged", Unknown, "", func(v *standingVector) { v.commitToNonce(); v.Proof.Trail[2].After = chain.Bytes{1} }},
	{"a block says nothing of the nonce", Unknown, "", func(*standingVector) {}},
	{"a block with the nonce has no quorum", Unknown, "", func(v *standingVector) { v.certify(v.folded(), 2) }},
	{"a block was changed to fit the nonce", Unknown, "", func(v *standingVector) { v.Proof.Block.Header.State = v.folded() }},
	{"a block is of another ledger", Unknown, "", func(v *standingVector) { v.commitToNonce(); v.Question.Ledger = 2 }},
	{"replaced validators certify the nonce", Unknown, "signers", func(v *standingVector) { v.commitToNonce(); v.trustLater(0, 5, 6, 7) }},
	{"replaced validators that are liable certify the nonce", Running, "", func(v *standingVector) {
		v.commitToNonce()
		v.trustLater(0, 5, 6, 7)
		v.Question.Liable = []chain.Hash{v.Signers.Hash()}
	}},
	{"a quorum was below the block", Running, "", func(v *standingVector) { v.answer(provenHeight-1, false, 0, 1, 2) }},
	{"a quorum had yet to lock on the block", Running, "", func(v *standingVector) {
		v.answer(provenHeight, true, 3, 1)
		v.answer(provenHeight-2, false, 2)
		v.Next = nil
	}},
	{"too few of a quorum below the block still have stake", Unknown, "signers", func(v *standingVector) {
		v.answer(provenHeight-1, false, 1, 2, 3)
		v.trustLater(0, 1, 6, 7)
	}},
	{"a quorum may have committed the block", Stopped, "", func(v *standingVector) { v.answer(provenHeight, false, 0, 1, 2) }},
	{"a quorum has no lock after the block", Stopped, "", func(v *standingVector) { v.rest(0, 1, 3) }},
	{"one beside the quorum has a lock", Stopped, "", func(v *standingVector) { v.rest(0, 1, 3); v.answer(provenHeight+1, false, 2) }},
	{"one of the quorum may have a lock", Unknown, "", func(v *standingVector) { v.rest(0, 1); v.answer(provenHeight+1, false, 2) }},
	{"one of the quorum is further on", Unknown, "", func(v *standingVector) { v.rest(0, 1); v.answer(provenHeight+2, true, 2) }},
	{"a claim of no lock is forged", Unknown, "", func(v *standingVector) {
		v.rest(0, 1)
		v.answer(provenHeight+1, false, 2)
		v.Proof.Whereabouts[2].Unlocked = true
	}},
	{"a height is forged", Unknown, "", func(v *standingVector) { v.rest(0, 1, 2); v.Proof.Whereabouts[0].Height-- }},
	{"a signature beside the quorum is bad", Unknown, "", func(v *standingVector) { v.rest(0, 1, 2, 3); v.Proof.Whereabouts[3].Signature[0]++ }},
	{"whereabouts are replayed for another nonce", Unknown, "", func(v *standingVector) { v.rest(0, 1, 2); v.Question.Nonce[1]++ }},
	{"half have answered", Unknown, "", func(v *standingVector) { v.rest(0, 1) }},
	{"exactly two thirds have answered", Unknown, "", func(v *standingVector) {
		v.Next = numberedSet(0, 1, 2)
		v.certify(chain.Hash{2}, 3)
		v.rest(0, 1)
	}},
	{"one has answered twice", Unknown, "", func(v *standingVector) { v.rest(0, 1, 1) }},
	{"a stranger has answered", Unknown, "", func(v *standingVector) { v.rest(0, 1, 8) }},
	{"the next set is made up", Unknown, "", func(v *standingVector) { v.rest(0); v.Next = numberedSet(0) }},
	{"the next set is missing", Unknown, "", func(v *standingVector) { v.rest(0, 1, 2); v.Next = nil }},
	{"those who have handed over answer", Unknown, "", func(v *standingVector) { v.handOver(); v.rest(0, 1, 2, 3) }},
	{"those who have taken over answer", Stopped, "", func(v *standingVector) { v.handOver(); v.rest(4, 5, 6) }},
	{"the next set has been replaced", Unknown, "next", func(v *standingVector) { v.handOver(); v.rest(4, 5, 6); v.trustLater(0, 1, 4, 7) }},
	{"the next set has been replaced, and is liable", Stopped, "", func(v *standingVector) {
		v.handOver()
		v.rest(4, 5, 6)
		v.trustLater(0, 1, 4, 7)
		v.Question.Liable = []chain.Hash{v.Next.Hash()}
	}},
	{"over a third of a later set has answered", Stopped, "", func(v *standingVector) { v.rest(0, 1, 2); v.trustLater(0, 1, 6, 7) }},
	{"nobody has answered", Unknown, "", func(v *standingVector) { v.Proof, v.Signers, v.Next = nil, nil, nil }},
	{"the provider has recorded the end", Ended, "", func(v *standingVector) {
		v.Proof, v.Signers, v.Next, v.Question.End = nil, nil, nil, &End{Height: 280, Hash: chain.Hash{3}}
	}},
	{"a ledger runs on past its recorded end", Ended, "", func(v *standingVector) {
		v.commitToNonce()
		v.Question.End = &End{Height: 280, Hash: chain.Hash{3}, Successor: 4}
	}},
}

// TestStandingVectors also fails if the published file is out of date. Other clients test against it.
func TestStandingVectors(t *testing.T) {
	file := []byte("[")
	for _, c := range standingCases {
		v := newStandingVector()
		v.Name, v.Doubt = c.name, c.doubt
		switch c.edit(v); c.state {
		case Running, Stopped:
			v.Standing = Standing{State: c.state, Height: provenHeight, Hash: v.Proof.Block.Header.Hash()}
		case Ended:
			v.Standing = Standing{Ended, 280, chain.Hash{3}, v.Question.End.Successor}
		case Unknown:
		}
		line, err := json.Marshal(v)
		require.NoError(t, err)
		file = slices.Concat(file, []byte("\n"), line, []byte(","))

		var read standingVector
		require.NoError(t, json.Unmarshal(line, &read))
		standing, err := Decide(read.Question, read.Proof, read.Signers, read.Next)
		require.Equal(t, v.Standing, standing, "%s: %v", c.name, err)
		require.Equal(t, c.state == Unknown, err != nil, c.name)
		require.Equal(t, c.doubt == "signers", errors.Is(err, ErrTooFar), c.name)
		require.Equal(t, c.doubt == "next", errors.Is(err, ErrNextSetDoubted), c.name)
	}
	file = append(file[:len(file)-1], "\n]\n"...)
	if *updateVectors {
		require.NoError(t, os.WriteFile("testdata/standing.json", file, 0o644))
	}
	published, err := os.ReadFile("testdata/standing.json")
	require.NoError(t, err)
	require.JSONEq(t, string(published), string(file))
}
