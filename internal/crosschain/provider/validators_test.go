package provider_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func (w *world) registration(operator, name string, stake uint64) provider.Registration {
	key := provider.ProveKey(ledgertest.SigningKey(name), w.Provider.Genesis.Network, name, ledgertest.Address(operator))
	return provider.Registration{Name: name, SigningKey: key, Address: "node.example:7000", Stake: stake}
}

func (w *world) register(operator, name string, stake uint64) chain.Operation {
	return provider.Register.With(w.registration(operator, name, stake))
}

func (w *world) rotate(validator string, key chain.PrivateKey) chain.Operation {
	proven := provider.ProveKey(key, w.Provider.Genesis.Network, validator, ledgertest.Address(validator))
	return provider.RotateKey.With(provider.KeyRotation{Validator: validator, SigningKey: proven})
}

func TestTheLargestStakesAreSeatedAndATieAtTheEdgeDoesNotFlip(t *testing.T) {
	w := newWorld(t, stakes(4, 30, 10, 29, 7, 20), setting("max_validators", "4"))
	want := []string{"v1", "v2", "v3", "v5"}
	require.Equal(t, want, w.seated())
	w.Do("alice", delegate("v4", 3))
	for range 5 {
		w.Do("alice", delegate("v1", 1), delegate("v4", 1), undelegate("v4", 1))
		require.Equal(t, want, w.seated())
	}
	require.Equal(t, provider.StatusStandby, w.validator("v4").Status)
	exit := w.Do("alice", delegate("v4", 1))
	require.Equal(t, []string{"v1", "v3", "v4", "v5"}, w.seated())
	require.Equal(t, exit, w.validator("v2").LeftSetAt)
}

func TestTheUpdatesLeadToEveryHeadersSetAndNoBlockHasMoreThanOne(t *testing.T) {
	w := newWorld(t)
	w.Do("alice", w.register("alice", "newcomer", 1500), delegate("v1", 5), delegate("v7", 2000))
	w.Do("v1", w.rotate("v1", ledgertest.Key("fresh")), delegate("v1", 1))
	w.Do("v2", provider.Update.With(provider.Addresses{Validator: "v2", Address: "[::1]:9000", API: "api.example:443"}))
	w.Do("v3", provider.Leave.With(provider.ValidatorName{Validator: "v3"}))
	w.Do("v2", provider.Update.With(provider.Addresses{Validator: "v2", Address: "[::1]:9000"}))
	w.Pass(change("max_validators", "3"))
	w.follow()
	require.Len(t, w.updates(0), 5, "the API address is no business of consumers")
	require.Equal(t, []string{"newcomer", "v1", "v7"}, w.seated())
	w.requireLogLeadsToEverySet()
	require.Equal(t, w.Provider.Head().NextSigners.Hash(), w.Consumer("quill").Head().Signers.Hash())
}

func TestASigningKeyMustBeNewSoundAndHeldByWhoeverRegistersIt(t *testing.T) {
	w := newWorld(t)
	network, alice := w.Provider.Genesis.Network, ledgertest.Address("alice")
	retired := ledgertest.SigningKey("v2")
	w.Do("v2", w.rotate("v2", ledgertest.Key("fresh")))
	own := ledgertest.Key("own")
	for _, attempt := range []struct {
		key  provider.SigningKey
		want *app.Failure
	}{
		{provider.ProveKey(ledgertest.SigningKey("v1"), network, "w", alice), provider.ErrKeyUsed},
		{provider.ProveKey(retired, network, "w", alice), provider.ErrKeyUsed},
		{provider.SigningKey{Key: own.Public()}, provider.ErrBadKeyProof},
		{provider.ProveKey(own, chain.Hash{}, "w", alice), provider.ErrBadKeyProof},
		{provider.ProveKey(own, network, "x", alice), provider.ErrBadKeyProof},
		{provider.ProveKey(own, network, "w", ledgertest.Address("bob")), provider.ErrBadKeyProof},
		// The neutral point, for which this signature is good on any message.
		{provider.SigningKey{Key: chain.PublicKey{1}, Proof: chain.Signature{1}}, provider.ErrBadKeyProof},
	} {
		registration := w.registration("alice", "w", 10)
		registration.SigningKey = attempt.key
		w.requireFails(attempt.want, "alice", provider.Register.With(registration))
	}
	w.requireFails(provider.ErrKeyUsed, "v2", w.rotate("v2", retired))
	w.requireFails(provider.ErrBadKeyProof, "v2", provider.RotateKey.With(provider.KeyRotation{Validator: "v2", SigningKey: provider.SigningKey{Key: own.Public()}}))
	w.requireFails(app.ErrInsufficientFunds, "alice", w.register("alice", "w", ledgertest.Funds+1))
	w.Do("alice", w.register("alice", "w", 10))
}

func TestOnlyItsOperatorActsInAValidatorsName(t *testing.T) {
	w := newWorld(t)
	w.Do("alice", provider.Launch.With(w.NewLedger("new")))
	before := w.validator("v1")
	for _, operation := range []chain.Operation{
		provider.Update.With(provider.Addresses{Validator: "v1", Address: "elsewhere.example:1"}),
		w.rotate("v1", ledgertest.Key("fresh")),
		provider.Leave.With(provider.ValidatorName{Validator: "v1"}),
		unjail("v1"),
		provider.Approve.With(provider.Approval{Validator: "v1", Ledger: w.ledger("new").ID}),
		provider.Vote.With(provider.Ballot{Validator: "v1", Motion: retire(w.Consumer("quill"))}),
	} {
		w.requireFails(provider.ErrNotOperator, "v2", operation)
	}
	w.requireFails(provider.ErrNameTaken, "v2", w.register("v2", "v1", 10))
	w.requireFails(provider.ErrInsufficientStake, "v2", undelegate("v1", 1))
	require.Equal(t, before, w.validator("v1"))
	require.Empty(t, w.ledger("new").Approvals)
	require.Empty(t, w.votes().Open)
}

func TestAValidatorThatLeavesIsOutForGoodAndItsStakeCanStillBeMoved(t *testing.T) {
	w := newWorld(t)
	exit := w.Do("v1", provider.Leave.With(provider.ValidatorName{Validator: "v1"}))
	left := w.validator("v1")
	require.Equal(t, provider.StatusLeft, left.Status)
	require.Equal(t, exit, left.LeftSetAt)
	w.requireFails(provider.ErrValidatorGone, "alice", delegate("v1", 1))
	w.requireFails(provider.ErrValidatorGone, "v2", redelegate("v2", "v1", 1))
	w.Do("v1", redelegate("v1", "v2", 600), undelegate("v1", 400))
}

func TestAddressesThatNobodyCouldDialAreRefused(t *testing.T) {
	for _, good := range []string{"127.0.0.1:26600", "node-1.example.org:1", "[2001:db8::1]:65504"} {
		require.NoError(t, provider.CheckAddress(good))
	}
	for _, bad := range []string{
		"", "host", ":80", "host:0", "host:65505", "host:080", "http://host:80", "::1:80", "a b:80", "\x1b[2J:80", "host:80\n",
		strings.Repeat("a", 125) + ":80",
	} {
		require.Error(t, provider.CheckAddress(bad), "%q", bad)
	}
}

func TestManyValidatorsAndOneAccountsManyDelegationsAreListedInPages(t *testing.T) {
	const count = 2600
	w := newWorld(t, consumers())
	var last *ledgertest.Sent
	for i := range count {
		last = w.Provider.Send("alice", w.register("alice", fmt.Sprintf("w%d", i), 1))
	}
	w.RunUntil(chain.Minute, func() bool { return last.Height > 0 })
	require.Len(t, w.validators(), count+8)
	var delegations, pages int
	for request := (&provider.StakeRequest{Account: ledgertest.Address("alice")}); request != nil; pages++ {
		page := ledgertest.Ask(w.Provider, provider.StakeQuery, *request)
		delegations, request = delegations+len(page.Delegations), page.Next
	}
	require.Equal(t, []int{count, 2}, []int{delegations, pages})
}

func TestRegistrationsByOthersDoNotLengthenTheListOfAnAccountsStake(t *testing.T) {
	w := newWorld(t, consumers())
	var last *ledgertest.Sent
	for i := range 2600 {
		last = w.Provider.Send("alice", w.register("alice", fmt.Sprintf("w%d", i), 1))
	}
	w.RunUntil(chain.Minute, func() bool { return last.Height > 0 })
	w.Do("bob", delegate("v1", 5), delegate("w2599", 7))
	page := w.stake("bob")
	require.Nil(t, page.Next)
	require.Equal(t, []provider.Delegation{{Validator: "v1", Amount: 5}, {Validator: "w2599", Amount: 7}}, page.Delegations)

	w.Do("bob", undelegate("w2599", 7))
	require.Len(t, w.stake("bob").Withdrawals, 1)
	indexed, _ := w.Provider.StateSize(app.Namespace + "late/")
	w.runUntilPaid("bob")
	left, _ := w.Provider.StateSize(app.Namespace + "late/")
	require.Equal(t, indexed-1, left)
}
