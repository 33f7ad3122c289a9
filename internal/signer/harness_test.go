package signer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func TestMain(m *testing.M) {
	m.Run()
	disk.SweepMemos()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keyOf(index int) chain.PrivateKey { return chain.KeyFromSeed([32]byte{1, byte(index)}) }

// setOf makes a set of equal validators. The signer under test is number 0.
func setOf(indexes ...int) *chain.Set {
	var members []chain.Validator
	for _, index := range indexes {
		members = append(members, chain.Validator{Name: fmt.Sprintf("v%03d", index), Power: 100, Key: keyOf(index).Public(), Operator: chain.Address{byte(index)}})
	}
	return must(chain.NewSet(members))
}

var (
	founders = setOf(0, 1, 2, 3)
	domain   = chain.Domain{Network: chain.Hash{7}, Ledger: 1}
)

func at(height uint64, round uint32) chain.Position {
	return chain.Position{Height: height, Round: round}
}

// block returns one of a height's blocks, which differ by name.
func block(height uint64, name string, signers, next *chain.Set) *chain.Header {
	return &chain.Header{
		Domain: domain, Height: height, Leader: name,
		Signers: signers.Hash(), ProviderHeight: height - 1, NextSigners: next.Hash(), NextProviderHeight: height,
	}
}

func plain(height uint64, name string) *chain.Header { return block(height, name, founders, founders) }

func say(kind chain.Kind, header *chain.Header, round uint32) chain.Statement {
	return chain.Statement{Kind: kind, Position: at(header.Height, round), Block: header.Hash()}
}

func skip(height uint64, round uint32) chain.Statement {
	return chain.Statement{Kind: chain.KindSkip, Position: at(height, round)}
}

func certify(set *chain.Set, statement chain.Statement) *chain.Certificate {
	return certifyOn(chain.Hash{}, set, statement)
}

func certifyOn(parent chain.Hash, set *chain.Set, statement chain.Statement) *chain.Certificate {
	var votes []chain.Vote
	for seat, member := range set.Members()[:2*set.Len()/3+1] {
		votes = append(votes, chain.SignVote(statement.DomainOn(domain, parent), keyOf(int(member.Operator[0])), seat, statement))
	}
	return new(chain.NewCertificate(set, votes))
}

func locked(header *chain.Header, round uint32) Proof {
	return Proof{Lock: certify(founders, say(chain.KindPrepare, header, round)), Locked: header}
}

func final(header *chain.Header, signers, next *chain.Set) Proof {
	parent := &chain.CertifiedHeader{Header: *header, Certificate: *certify(signers, say(chain.KindCommit, header, 0))}
	return Proof{Parent: parent, Sets: [][]byte{signers.Encode(), next.Encode()}}
}

func after(height uint64) Proof { return final(plain(height, "x"), founders, founders) }

func (p Proof) in(height uint64, round uint32) Proof {
	p.Opening = certify(founders, skip(height, round-1))
	return p
}

// A bench is a signer with its host.
type bench struct {
	*Signer
	t      testing.TB
	config Config
	now    time.Time
}

func newBench(t testing.TB) (*bench, *memdisk.Disk) {
	folder := memdisk.New()
	b := &bench{t: t, now: time.Unix(1e9, 0)}
	folder.SetClock(func() time.Time { return b.now })
	b.config.Now = func() time.Time { return b.now }
	return b.on(folder, founders), folder
}

func (b *bench) on(folder disk.FS, set *chain.Set) *bench {
	require.NoError(b.t, Create(folder, keyOf(0).Public()))
	b.config.Disk, b.config.Genesis, b.config.Keys = folder, &chain.Genesis{Domain: domain, Validators: set.Members()}, []chain.PrivateKey{keyOf(0)}
	b.restart()
	return b
}

// restart opens the record again, as after a kill.
func (b *bench) restart() Status {
	b.Signer = must(Open(b.config))
	return b.Status()
}

func voteFor(proof Proof, statements ...chain.Statement) *Request {
	return &Request{Vote: &Vote{Key: keyOf(0).Public(), Statements: statements, Proof: proof}}
}

func (b *bench) meets(request *Request) *Reply {
	b.t.Helper()
	reply, err := Ask(b, request)
	require.NoError(b.t, err)
	return reply
}

func (b *bench) signs(statement chain.Statement, proof Proof) {
	b.t.Helper()
	require.True(b.t, keyOf(0).Public().Verify(statement.Digest(domain), b.meets(voteFor(proof, statement)).Signatures[0]))
}

func (b *bench) refuses(cause Cause, request *Request) {
	b.t.Helper()
	before, reply := b.Status(), must(b.Do(request))
	require.NotNil(b.t, reply.Refusal)
	require.Equal(b.t, cause, reply.Refusal.Cause, reply.Refusal.Detail)
	require.Empty(b.t, reply.Signatures)
	require.Equal(b.t, before, b.Status())
}

// commit prepares and commits a height's block in round 0.
func (b *bench) commit(height uint64) {
	b.t.Helper()
	header := plain(height, "x")
	b.signs(say(chain.KindPrepare, header, 0), Proof{})
	b.signs(say(chain.KindCommit, header, 0), locked(header, 0))
}
