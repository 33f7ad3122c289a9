package cli

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/host/supervisor"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/signer"
)

// commitNext leaves a home with v0's record of a commit for the block after a ledger's newest.
func commitNext(t *testing.T, h home.Home, l *ledgertest.Ledger) {
	key, set, next := ledgertest.SigningKey("v0"), l.Head().NextSigners, *l.Head().Header
	next.Height, next.Parent = next.Height+1, l.Head().Hash
	statement := chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: next.Height}, Block: next.Hash()}
	var prepares []chain.Vote
	for seat := range set.Len() {
		prepares = append(prepares, ledgertest.Sign(next.Domain, set, seat, statement))
	}
	require.NoError(t, signed.Begin(h, l.ID(), key.Public()))
	s, err := signed.Ledger{Home: h, Genesis: l.Genesis}.Open(signer.Config{Keys: []chain.PrivateKey{key}})
	require.NoError(t, err)
	statement.Kind = chain.KindCommit
	reply, err := s.Do(&signer.Request{Vote: &signer.Vote{Key: key.Public(), Statements: []chain.Statement{statement}, Proof: signer.Proof{
		Parent: new(ledgertest.Certify(l.Head().Header, set)), Lock: new(chain.NewCertificate(set, prepares)), Locked: &next, Sets: [][]byte{set.Encode()},
	}}})
	require.NoError(t, err)
	require.Nil(t, reply.Refusal)
	require.NoError(t, s.Close())
}

func TestAVoterThatIsLockedOnALaterBlockGivesItUpOnlyByForce(t *testing.T) {
	w := newWorld(t)
	config := supervisor.Config{Name: "v0", Operator: ledgertest.Address("v0"), Data: supervisor.DefaultData}
	require.NoError(t, config.Address.UnmarshalText([]byte("127.0.0.1:26000")))
	require.NoError(t, config.APIListen.UnmarshalText([]byte("127.0.0.1:1000")))
	require.NoError(t, config.Save(w.home))
	_, failure := runOffline(t, w.home, fmt.Sprintf("%x", sha256.Sum256([]byte("v0"))), "keys import v0 -")
	require.Empty(t, failure)
	var quill *ledgertest.Ledger
	w.Edit(func(n *ledgertest.Network) { quill = n.Consumer("quill"); retireQuill(n) })
	vote := fmt.Sprint("consumer end quill --validator v0 --from v0 --sign-only --height ", quill.Head().Height)
	w.json(vote)
	commitNext(t, w.home, quill)
	w.refuse("may have been confirmed", vote)
	w.json(vote + " --force")
}
