package pen

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

var key = chain.KeyFromSeed([32]byte{1})

// A desk is a lone validator's pen, whose jobs wait to be run.
type desk struct {
	*Pen
	signer       *signer.Signer
	data, record *memdisk.Disk
	set          *chain.Set
	jobs         []func()
	votes        []chain.Vote
	err          error
}

func newDesk(t *testing.T) *desk {
	d := &desk{data: memdisk.New(), record: memdisk.New()}
	var err error
	d.set, err = chain.NewSet([]chain.Validator{{Name: "v0", Power: 1, Key: key.Public()}})
	require.NoError(t, err)
	config := Config{Fail: func(err error) { d.err = err }}
	config.Background = func(work, done func()) { d.jobs = append(d.jobs, func() { work(); done() }) }
	config.Blocks, err = blockstore.Open(d.data, blockstore.Options{})
	require.NoError(t, err)
	config.Shelf, err = voted.Open(d.data, config.Blocks)
	require.NoError(t, err)
	require.NoError(t, signer.Create(d.record, key.Public()))
	d.signer, err = signer.Open(signer.Config{Disk: d.record, Genesis: &chain.Genesis{Validators: d.set.Members()}, Keys: []chain.PrivateKey{key}})
	require.NoError(t, err)
	config.Session = d.signer
	d.Pen, err = Open(config)
	require.NoError(t, err)
	return d
}

func (d *desk) certify(statement chain.Statement) *chain.Certificate {
	return new(chain.NewCertificate(d.set, []chain.Vote{chain.SignVote(chain.Domain{}, key, 0, statement)}))
}

func (d *desk) sign(kind chain.Kind, round, txs uint32) chain.Statement {
	block := &chain.Block{Header: chain.Header{Height: 1, TxCount: txs}}
	statement := chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: 1, Round: round}, Block: block.Header.Hash()}
	grounds := Grounds{Position: statement.Position, Set: d.set}
	if round > 0 {
		grounds.Opening = d.certify(chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: 1, Round: round - 1}})
	}
	if kind == chain.KindCommit {
		grounds.Lock, block = d.certify(statement), nil
	}
	statement.Kind = kind
	d.Sign(statement, grounds, block, nil, func(vote chain.Vote) { d.votes = append(d.votes, vote) })
	return statement
}

func (d *desk) settle() {
	for d.Advance(); len(d.jobs) > 0; d.Advance() {
		job := d.jobs[0]
		d.jobs = d.jobs[1:]
		job()
	}
}

func TestVotesOfOneTurnLeaveOnceBlockAndRecordAreFlushedInEitherOrder(t *testing.T) {
	for first := range 2 {
		d := newDesk(t)
		statements := []chain.Statement{d.sign(chain.KindProposal, 0, 1), d.sign(chain.KindPrepare, 0, 1)}
		d.Advance()
		statements = append(statements, d.sign(chain.KindCommit, 0, 1))
		d.Advance()
		require.Len(t, d.jobs, 2, "the two flushes run at once, and the commit waits for them")
		d.jobs[first]()
		require.Empty(t, d.votes)
		d.jobs[1-first]()
		require.Len(t, d.votes, 2)
		d.jobs = nil
		d.settle()
		for i, statement := range statements {
			require.Equal(t, statement, d.votes[i].Statement)
			require.NoError(t, d.votes[i].Verify(chain.Domain{}, d.set))
		}
	}
}

func TestAVoteThatConflictsWithAnEarlierOneStopsTheNode(t *testing.T) {
	d := newDesk(t)
	d.sign(chain.KindPrepare, 0, 1)
	d.sign(chain.KindPrepare, 0, 2)
	d.settle()
	require.ErrorAs(t, d.err, new(*signer.Refusal))
	require.Len(t, d.votes, 1)
}

func TestNoVoteLeavesAfterAFlushHasFailed(t *testing.T) {
	for _, spoil := range []func(*desk){
		func(d *desk) { d.data.FailFlush(rand.New(rand.NewPCG(1, 2))) },
		func(d *desk) { d.record.FailAfter(0) },
	} {
		d := newDesk(t)
		spoil(d)
		d.sign(chain.KindPrepare, 0, 1)
		d.settle()
		require.Error(t, d.err)
		d.record.FailAfter(-1)
		d.sign(chain.KindPrepare, 1, 2)
		d.settle()
		require.Empty(t, d.votes)
	}
}

func TestASlowSignerIsAskedOnlyForTheNewestVoteAndCommit(t *testing.T) {
	d := newDesk(t)
	var commit chain.Statement
	for round := range uint32(50) {
		commit = d.sign(chain.KindCommit, round, 1)
	}
	prepare := d.sign(chain.KindPrepare, 50, 1)
	d.settle()
	require.Len(t, d.votes, 2)
	require.Equal(t, []chain.Statement{commit, prepare}, []chain.Statement{d.votes[0].Statement, d.votes[1].Statement})
}
