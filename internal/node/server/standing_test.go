package server_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/light"
)

func TestAProofOfStandingSurvivesTheAPI(t *testing.T) {
	s := serve(t, "quill")
	question := light.Question{Ledger: 1, Nonce: chain.Hash{9}, Checkpoint: s.network.Checkpoint()}
	for _, want := range []light.State{light.Running, light.Stopped} {
		s.network.Edit(func(n *ledgertest.Network) { n.Consumer("quill").Stopped = want == light.Stopped })
		response, err := s.GetStanding(t.Context(), &harborv1.GetStandingRequest{Nonce: question.Nonce.String()})
		require.NoError(t, err)
		proof, err := api.ParseStandingProof(response)
		require.NoError(t, err)
		head, _ := s.node.Head()
		standing, err := light.Decide(question, proof, head.Signers, head.NextSigners)
		require.NoError(t, err)
		require.Equal(t, light.Standing{State: want, Height: head.Height, Hash: head.Hash}, standing)

		response.Trail[0].After = make([]byte, chain.MaxStepBytes+1)
		_, err = api.ParseStandingProof(response)
		require.ErrorContains(t, err, "field after")
	}
}

func TestANodeSaysWhyItHasNoProofOfStanding(t *testing.T) {
	s := serve(t, "quill")
	ask := func(nonce string, waitMs uint32) error {
		_, err := s.GetStanding(t.Context(), &harborv1.GetStandingRequest{Nonce: nonce, WaitMs: waitMs})
		return err
	}
	nonce := chain.Hash{9}.String()
	requireRefusal(t, ask("09", 0), connect.CodeInvalidArgument, "nonce")
	requireRefusal(t, ask(nonce, 1<<30), connect.CodeInvalidArgument, "wait_ms")
	s.node.Behave(servertest.Conduct{CatchingUp: true})
	requireRefusal(t, ask(nonce, 0), connect.CodeUnavailable, "catching up")
}
