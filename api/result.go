package api

import (
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
)

const (
	hashBytes = len(chain.Hash{})
	// maxProofDepth covers a block of chain.MaxBlockTxs transactions.
	maxProofDepth = 19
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
	return &harborv1.ProvenResult{Result: Result(&r.Result), Index: r.Index, Proof: joinHashes(r.Proof)}
}

func joinHashes(hashes []chain.Hash) []byte {
	joined := make([]byte, 0, len(hashes)*hashBytes)
	for i := range hashes {
		joined = append(joined, hashes[i][:]...)
	}
	return joined
}

func (f *fields) hashes(name string, joined []byte, limit int) []chain.Hash {
	hashes := make([]chain.Hash, f.items(name, joined, hashBytes, limit))
	for i := range hashes {
		hashes[i] = chain.Hash(joined[i*hashBytes:])
	}
	return hashes
}

// CompactReceipts makes the message for some of a block's encoded results, whose indexes must ascend.
func CompactReceipts(block *harborv1.CertifiedHeader, results [][]byte, tree chain.ResultTree, indexes []uint32) *harborv1.Receipts {
	m := &harborv1.Receipts{
		Block: block, Indexes: indexes, EncodedResults: make([][]byte, len(indexes)), JointProof: joinHashes(tree.ProveJointly(indexes)),
	}
	for i, index := range indexes {
		m.EncodedResults[i] = results[index]
	}
	return m
}

// VerifyCompactReceipts checks the compact form against a header that the caller has verified, and
// returns each result with a proof of its own.
func VerifyCompactReceipts(m *harborv1.Receipts, header *chain.Header) ([]chain.ProvenResult, error) {
	var f fields
	joint := f.hashes("joint_proof", m.GetJointProof(), int(header.TxCount))
	if f.err != nil {
		return nil, f.err
	}
	proofs, err := header.VerifyJointly(m.GetIndexes(), m.GetEncodedResults(), joint)
	if err != nil {
		return nil, err
	}
	results := make([]chain.ProvenResult, len(proofs))
	for i := range results {
		results[i].Index, results[i].Proof = m.Indexes[i], proofs[i]
		if results[i].Result, err = codec.Decode[chain.Result](m.EncodedResults[i]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// CheckCompactReceipts is VerifyCompactReceipts for a caller that decodes the results itself, and keeps no proofs.
func CheckCompactReceipts(m *harborv1.Receipts, header *chain.Header) error {
	var f fields
	joint := f.hashes("joint_proof", m.GetJointProof(), int(header.TxCount))
	if f.err != nil {
		return f.err
	}
	return header.CheckJointly(m.GetIndexes(), m.GetEncodedResults(), joint)
}

// ParseProvenResult reads a result and its proof.
func ParseProvenResult(m *harborv1.ProvenResult) (*chain.ProvenResult, error) {
	var f fields
	events := m.GetResult().GetEvents()
	r := &chain.ProvenResult{
		Result: chain.Result{Failure: f.text("failure", m.GetResult().GetFailure(), 32), Events: make([]chain.Event, len(events))},
		Index:  m.GetIndex(),
		Proof:  f.hashes("proof", m.GetProof(), maxProofDepth),
	}
	f.parse("id", m.GetResult().GetId(), &r.Tx)
	for i, e := range events {
		r.Events[i] = chain.Event{
			Kind: f.text("kind", e.GetKind(), 32), From: f.address("from", e.GetFrom()), To: f.address("to", e.GetTo()),
			Amount: e.GetAmount(), Subject: f.text("subject", e.GetSubject(), 128),
		}
	}
	if f.err != nil {
		return nil, f.err
	}
	return r, nil
}

// Transaction makes the message for a transaction, given what shows an operation's arguments in JSON.
func Transaction(tx *chain.Tx, arguments func(chain.Operation) []byte) *harborv1.Transaction {
	m := &harborv1.Transaction{
		Id: tx.ID.String(), Sender: tx.Sender.String(), ExpiryMs: uint64(tx.Guard.Expiry),
		MaxFee: tx.MaxFee, Memo: tx.Memo, Raw: tx.Raw, Proposal: tx.Proposal,
	}
	if tx.Payer != nil {
		m.Payer = tx.Payer.String()
	}
	if tx.Seals != nil {
		for _, key := range tx.Keys(chain.AsSender) {
			m.Keys = append(m.Keys, key.String())
		}
	}
	if tx.After != nil {
		m.After = tx.After.String()
	}
	for _, operation := range tx.Operations {
		m.Operations = append(m.Operations, &harborv1.Operation{Kind: operation.Kind, ArgumentsJson: string(arguments(operation))})
	}
	return m
}
