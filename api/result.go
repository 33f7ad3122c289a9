package api

import (
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
)

const (
	hashBytes = len(chain.Hash{})
	// maxProofDepth covers a block of chain.MaxBlockTxs transactions.
	maxProofDepth = 18
)

// Event makes the message for an event.
func Event(e *chain.Event) *harborv1.Event {
	return &harborv1.Event{Kind: e.Kind, From: e.From.String(), To: e.To.String(), Amount: e.Amount, Subject: e.Subject}
}

// Result makes the message for a result.
func Result(r *chain.Result) *harborv1.Result {
	m := &harborv1.Result{Id: r.Tx.String(), Failure: r.Failure, Events: make([]*harborv1.Event, len(r.Events))}
	for i := range r.Events {
		m.Events[i] = Event(&r.Events[i])
	}
	return m
}

// ProvenResult makes the message for a result and its proof.
func ProvenResult(r *chain.ProvenResult) *harborv1.ProvenResult {
	proof := make([]byte, 0, len(r.Proof)*hashBytes)
	for i := range r.Proof {
		proof = append(proof, r.Proof[i][:]...)
	}
	return &harborv1.ProvenResult{Result: Result(&r.Result), Index: r.Index, Proof: proof}
}

// ParseProvenResult reads a result and its proof.
func ParseProvenResult(m *harborv1.ProvenResult) (*chain.ProvenResult, error) {
	var f fields
	events := m.GetResult().GetEvents()
	r := &chain.ProvenResult{
		Result: chain.Result{Failure: f.text("failure", m.GetResult().GetFailure(), 32), Events: make([]chain.Event, len(events))},
		Index:  m.GetIndex(),
		Proof:  make([]chain.Hash, f.items("proof", m.GetProof(), hashBytes, maxProofDepth)),
	}
	f.parse("id", m.GetResult().GetId(), &r.Tx)
	for i, e := range events {
		r.Events[i] = chain.Event{
			Kind: f.text("kind", e.GetKind(), 32), From: f.address("from", e.GetFrom()), To: f.address("to", e.GetTo()),
			Amount: e.GetAmount(), Subject: f.text("subject", e.GetSubject(), 128),
		}
	}
	for i := range r.Proof {
		r.Proof[i] = chain.Hash(m.GetProof()[i*hashBytes:])
	}
	if f.err != nil {
		return nil, f.err
	}
	return r, nil
}

// Transaction makes the message for a transaction, whose operations the application decodes.
func Transaction(tx *chain.Tx, application *app.Application) *harborv1.Transaction {
	m := &harborv1.Transaction{
		Id: tx.ID.String(), Sender: tx.Sender.String(), ExpiryMs: uint64(tx.Guard.Expiry),
		MaxFee: tx.MaxFee, Memo: tx.Memo, Raw: tx.Raw,
	}
	if tx.After != nil {
		m.After = tx.After.String()
	}
	for _, operation := range tx.Operations {
		shown := &harborv1.Operation{Kind: operation.Kind}
		if known := application.Operation(operation.Kind); known != nil {
			if arguments, err := known.ToJSON(operation.Body); err == nil {
				shown.ArgumentsJson = string(arguments)
			}
		}
		m.Operations = append(m.Operations, shown)
	}
	return m
}
