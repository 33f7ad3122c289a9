package cli

import (
	"context"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
)

// barSessions adds an operation that the account's sessions may not send, if one of them could sign the draft as it is.
// Its copy would have the same id, and could be saved first as over its budget.
func (s *sending) barSessions(ctx context.Context, ledger *client.Ledger, key client.Signer) {
	draft, signer := &s.draft, chain.AddressOf(key.AccountKey())
	account := draft.Account
	if account.IsZero() && !draft.Payer.IsZero() {
		account = signer
	}
	// No session can sign a key's plain transaction, or carry out a proposal.
	if account.IsZero() || draft.Proposal != 0 || len(draft.Operations) >= chain.MaxOperations {
		return
	}
	if s.signOnly {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, offlineAfter)
		defer cancel()
	}
	// Without an answer it is signed as it is, since signing must work offline.
	keys, err := client.Query(ctx, ledger, app.AccountKeys, app.BalanceRequest{Account: account})
	if err != nil || keys.Value.Expectation == nil || !slices.Contains(keys.Value.Keys, signer) {
		return
	}
	couldSign := func(session app.Session) bool {
		return !slices.ContainsFunc(draft.Operations, func(o chain.Operation) bool { return !slices.Contains(session.Operations, o.Kind) })
	}
	if slices.ContainsFunc(keys.Value.Sessions, couldSign) {
		draft.Operations = append(slices.Clone(draft.Operations), app.ExpectKeys.With(*keys.Value.Expectation))
	}
}
