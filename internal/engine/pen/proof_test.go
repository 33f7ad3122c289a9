package pen

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
)

// history returns blocks 1 to 30, whose lone validator is replaced at every fifth, and the grounds of the height after each.
func history(t *testing.T) (records []*blockstore.Record, after []Grounds) {
	keyAt := func(height uint64) chain.PrivateKey { return chain.KeyFromSeed([32]byte{1, byte(height / 5)}) }
	setAt := func(height uint64) *chain.Set {
		set, err := chain.NewSet([]chain.Validator{{Name: "v0", Power: 1, Key: keyAt(height).Public()}})
		require.NoError(t, err)
		return set
	}
	var parent chain.Hash
	body := new(chain.Body).Encode()
	for height := uint64(1); height <= 30; height++ {
		set, next := setAt(height), setAt(height+1)
		header := chain.Header{Height: height, Parent: parent, Body: chain.HashBody(body), Signers: set.Hash(), NextSigners: next.Hash()}
		parent = header.Hash()
		commit := chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: height}, Block: parent}
		certified := chain.CertifiedHeader{Header: header, Certificate: chain.NewCertificate(set, []chain.Vote{chain.SignVote(chain.Domain{}, keyAt(height), 0, commit)})}
		records = append(records, &blockstore.Record{CertifiedHeader: certified, Signers: set, Body: body, Results: [][]byte{{0}}})
		after = append(after, Grounds{Position: chain.Position{Height: height + 1}, Set: next, Parent: &certified, ParentSet: set})
	}
	return records, after
}

func (d *desk) follow(grounds Grounds) {
	d.Follow(grounds.Position.Height, grounds.Set, func() Grounds { return grounds })
	d.settle()
}

func TestASignerIsLedThroughEveryChangeOfTheSetInTheLog(t *testing.T) {
	d := newDesk(t)
	records, after := history(t)
	d.follow(after[28])
	require.EqualValues(t, 1, d.signer.Status().Position.Height, "the log is empty")
	for _, record := range records {
		require.NoError(t, d.config.Blocks.Append(record))
	}
	d.follow(after[29])
	require.EqualValues(t, 31, d.signer.Status().Position.Height)
}

func TestAStandbysSignerKeepsUpWithoutALogAndHearsOnlyOfChanges(t *testing.T) {
	d := newDesk(t)
	_, after := history(t)
	before := d.record.Flushes()
	for _, grounds := range after {
		d.follow(grounds)
	}
	require.EqualValues(t, 30, d.signer.Status().Position.Height)
	require.Equal(t, before+6, d.record.Flushes())
}

func TestASignerRetracesTheStepsToASnapshot(t *testing.T) {
	d := newDesk(t)
	records, _ := history(t)
	var steps []*blockstore.Record
	for _, height := range []int{4, 5, 7, 9, 10, 13} {
		steps = append(steps, records[height-1])
	}
	d.Leap(Grounds{Position: chain.Position{Height: 1}, Set: d.set}, steps)
	d.settle()
	require.EqualValues(t, 13, d.signer.Status().Position.Height)
}
