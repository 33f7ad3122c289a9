package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
)

// survives checks that a value made into a message and read back has the same canonical bytes.
func survives[Value any, Message proto.Message](t require.TestingT, value *Value, show func(*Value) Message, parse func(Message) (*Value, error)) {
	again, err := parse(show(value))
	require.NoError(t, err)
	require.Equal(t, codec.Encode(value), codec.Encode(again))
}

// Every field is drawn, so one that is added to a format and not to its message fails here.
func TestEveryFieldSurvivesTheTrip(t *testing.T) {
	short := func(texts ...*string) {
		for _, text := range texts {
			*text = string([]rune(*text + "  ")[:2])
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		header := rapid.Make[chain.CertifiedHeader]().Draw(t, "header")
		certificate := &header.Certificate
		certificate.Kind, certificate.Signers = chain.KindCommit, certificate.Signers[:min(len(certificate.Signers), 32)]
		short(&header.Header.Leader)
		survives(t, &header, api.CertifiedHeader, api.ParseCertifiedHeader)

		result := rapid.Make[chain.ProvenResult]().Draw(t, "result")
		result.Proof = result.Proof[:min(len(result.Proof), 16)]
		short(&result.Failure)
		for i := range result.Events {
			short(&result.Events[i].Kind, &result.Events[i].Subject)
		}
		survives(t, &result, api.ProvenResult, api.ParseProvenResult)

		genesis := rapid.Make[chain.Genesis]().Draw(t, "genesis")
		short(&genesis.Name, &genesis.Terms.Application, &genesis.Settings.DowntimeOutcome)
		for i := range genesis.Validators {
			short(&genesis.Validators[i].Name, &genesis.Validators[i].Address)
		}
		survives(t, &genesis, api.Genesis, api.ParseGenesis)
	})
}

func TestMissingMessageIsRefused(t *testing.T) {
	_, err := api.ParseCertifiedHeader(nil)
	require.ErrorContains(t, err, "field network")
	_, err = api.ParseProvenResult(nil)
	require.ErrorContains(t, err, "field id")
	_, err = api.ParseSet([]*harborv1.Validator{nil})
	require.ErrorContains(t, err, "field key")
}

// fuzzParse checks that whatever parse accepts is a value that the canonical encoding can hold.
func fuzzParse[Value any, Message proto.Message](f *testing.F, seed *Value, show func(*Value) Message, parse func(Message) (*Value, error)) {
	encoded, err := proto.Marshal(show(seed))
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message := show(seed)
		if proto.Unmarshal(encoded, message) != nil {
			return
		}
		if value, err := parse(message); err == nil {
			survives(t, value, show, parse)
			_, err := codec.Decode[Value](codec.Encode(value))
			require.NoError(t, err)
		}
	})
}

func paidLedger(f *testing.F) *ledgertest.Ledger {
	n := ledgertest.New(f, ledgertest.Config{})
	n.Do("alice", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1}))
	return n.Provider
}

func FuzzParseCertifiedHeader(f *testing.F) {
	fuzzParse(f, &paidLedger(f).Last().CertifiedHeader, api.CertifiedHeader, api.ParseCertifiedHeader)
}

func FuzzParseProvenResult(f *testing.F) {
	fuzzParse(f, &chain.ProvenResult{Result: paidLedger(f).Last().Results[0], Proof: []chain.Hash{{1}}}, api.ProvenResult, api.ParseProvenResult)
}

func FuzzParseGenesis(f *testing.F) {
	fuzzParse(f, paidLedger(f).Genesis, api.Genesis, api.ParseGenesis)
}
