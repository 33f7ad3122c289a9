package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/standing"
	"harbor/codec"
	"harbor/light"
)

// A Receipt proves that a transaction is saved, and what it did. Its JSON form holds all that
// VerifyReceipt needs.
type Receipt struct {
	ID     chain.TxID `json:"id"`
	Ledger string     `json:"ledger"`
	Height uint64     `json:"height"`
	Time   chain.Time `json:"time"`
	// Status is api.StatusSucceeded, or api.StatusFailed with a code in Failure.
	Status  string        `json:"status"`
	Failure string        `json:"failure,omitempty"`
	Events  []chain.Event `json:"events"`
	// Memo is the transaction's. If it has one, TxBody proves it: the signed bytes, which hash to ID.
	Memo   string      `json:"memo,omitempty"`
	TxBody chain.Bytes `json:"transaction_body,omitempty"`
	// Index and Proof place the result under the header's results root.
	Index uint32       `json:"index"`
	Proof []chain.Hash `json:"proof"`
	// These are shared by the receipts of one block, and must not be changed.
	Header      *chain.Header      `json:"header"`
	Certificate *chain.Certificate `json:"certificate"`
	Signers     *chain.Set         `json:"signers"`
}

// Succeeded reports whether the transaction's operations took effect.
func (r *Receipt) Succeeded() bool { return r.Failure == "" }

const alreadyDoneAdvice = "failed as already_done: it has succeeded with another fee or payer, and so may what follows it, so sign neither afresh"

func (r *Receipt) isAlreadyDone() bool { return r.Failure == app.FailureCode(app.ErrAlreadyDone) }

func (l *Ledger) newReceipt(header *Header, result *chain.ProvenResult) *Receipt {
	receipt := l.receiptOf(header, result)
	receipt.Events = append([]chain.Event{}, result.Events...)
	return &receipt
}

// receiptOf shares the result's events.
func (l *Ledger) receiptOf(header *Header, result *chain.ProvenResult) Receipt {
	return Receipt{
		ID: result.Tx, Ledger: l.name, Height: header.Header.Height, Time: header.Header.Time,
		Status: api.SavedStatus(result.Failure), Failure: result.Failure, Events: result.Events,
		Index: result.Index, Proof: result.Proof,
		Header: &header.Header, Certificate: &header.Certificate, Signers: header.Signers,
	}
}

// withMemoOf returns the receipt with its transaction's memo. A nil receipt stays nil.
func (r *Receipt) withMemoOf(tx *chain.Tx) *Receipt {
	if r == nil || tx.Memo == "" {
		return r
	}
	full := *r
	full.Memo, full.TxBody = tx.Memo, slices.Clone(tx.Body())
	return &full
}

func (r *Receipt) provesMemo() bool {
	if r.Memo == "" {
		return len(r.TxBody) == 0 && !slices.Contains(r.Events, chain.Event{Kind: chain.EventHasMemo})
	}
	body, err := codec.Decode[chain.TxBody](r.TxBody)
	return err == nil && body.Memo == r.Memo && chain.TxIDOf(r.Header.Network, r.TxBody, body.Guard.Expiry) == r.ID
}

// believeResult verifies a result that a node sent under a verified header.
func (l *Ledger) believeResult(header *Header, message *harborv1.ProvenResult) (*Receipt, error) {
	result, err := api.ParseProvenResult(message)
	if err == nil {
		err = verifyResult(result, &header.Header)
	}
	if err != nil {
		return nil, fmt.Errorf("it sent a false receipt: %w", err)
	}
	return l.newReceipt(header, result), nil
}

// believeResults is believeResult for all that a node sent of one block. A node may ignore the wish for the compact form.
func (l *Ledger) believeResults(header *Header, group *harborv1.Receipts) ([]*Receipt, error) {
	receipts := make([]*Receipt, 0, len(group.Results)+len(group.Indexes))
	for _, result := range group.Results {
		receipt, err := l.believeResult(header, result)
		if err != nil {
			return nil, err
		}
		receipts = append(receipts, receipt)
	}
	if len(receipts) > 0 {
		return receipts, nil
	}
	results, err := api.VerifyCompactReceipts(group, &header.Header)
	if err == nil && results[len(results)-1].Index == header.Header.TxCount {
		err = errNoSuchIndex
	}
	if err != nil {
		return nil, fmt.Errorf("it sent a false receipt: %w", err)
	}
	for i := range results {
		receipts = append(receipts, l.newReceipt(header, &results[i]))
	}
	return receipts, nil
}

var resultCodec = codec.For[chain.Result]()

// believeBareResults is believeResults for SenderOptions.NoProofs.
func (l *Ledger) believeBareResults(header *Header, group *harborv1.Receipts) ([]*Receipt, error) {
	if len(group.Results) > 0 {
		return l.believeResults(header, group)
	}
	err := api.CheckCompactReceipts(group, &header.Header)
	if err == nil && group.Indexes[len(group.Indexes)-1] == header.Header.TxCount {
		err = errNoSuchIndex
	}
	if err != nil {
		return nil, fmt.Errorf("it sent a false receipt: %w", err)
	}
	receipts, result := make([]*Receipt, len(group.Indexes)), new(chain.ProvenResult)
	for i, index := range group.Indexes {
		*result = chain.ProvenResult{Index: index}
		if err := resultCodec.DecodeInto(group.EncodedResults[i], &result.Result); err != nil {
			return nil, fmt.Errorf("it sent a false receipt: %w", err)
		}
		receipts[i] = new(l.receiptOf(header, result))
	}
	return receipts, nil
}

var errNoSuchIndex = errors.New("the block has no transaction at that index")

func verifyResult(result *chain.ProvenResult, header *chain.Header) error {
	if result.Index >= header.TxCount {
		return errNoSuchIndex
	}
	return result.Verify(header)
}

// ParseReceipt reads a receipt's JSON. It refuses anything that a reader could see in the text and
// that VerifyReceipt would not, such as an added or repeated field, or one in other capitals.
func ParseReceipt(text []byte) (*Receipt, error) {
	receipt := new(Receipt)
	if err := json.Unmarshal(text, receipt); err != nil {
		return nil, fmt.Errorf("this is not a receipt: %w", err)
	}
	if err := receipt.checkComplete(); err != nil {
		return nil, err
	}
	if err := CheckDistinctFields(text); err != nil {
		return nil, fmt.Errorf("the receipt has a field that was added (%w); use it as it was printed", err)
	}
	again, err := json.Marshal(receipt)
	if err != nil || !reflect.DeepEqual(looseJSON(text), looseJSON(again)) {
		return nil, errors.New("the receipt has a field that was added, removed or rewritten; use it as it was printed")
	}
	return receipt, nil
}

func looseJSON(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	// The text is known to be JSON.
	_ = decoder.Decode(&value)
	return value
}

func (r *Receipt) checkComplete() error {
	if r.Header == nil || r.Certificate == nil || r.Signers == nil {
		return errors.New("the receipt lacks its header, its certificate or its signers")
	}
	return nil
}

// VerifyReceipt checks every field of a receipt. It needs a node only if the profile does not know
// the ledger yet, or the validator set has moved far from the checkpoint, in either direction, and the
// block is not among the profile's ProvenBlocks.
//
// It returns *Undone for a success past its ledger's end, if the provider shows that within a moment. Only VerifyReceiptAnew rules that out.
func (c *Client) VerifyReceipt(ctx context.Context, r *Receipt) error {
	if err := c.verifyFields(ctx, r); err != nil || !r.Succeeded() {
		return err
	}
	ledger, err := c.LedgerByID(ctx, r.Header.Ledger)
	if err != nil {
		return err
	}
	return ledger.keptBy(new(ledger.tracker.Recorded(ctx)), nil, r.Height)
}

func (c *Client) verifyFields(ctx context.Context, r *Receipt) error {
	if err := r.checkComplete(); err != nil {
		return err
	}
	switch {
	case r.Header.Network != c.network:
		return errors.New("the receipt belongs to another network")
	case r.Height != r.Header.Height || r.Time != r.Header.Time:
		return errors.New("the receipt's height or time is not its header's")
	case r.Status != api.SavedStatus(r.Failure):
		return errors.New("the receipt's status is not its result's")
	case !r.provesMemo():
		return errors.New("the receipt's memo is not its transaction's, or was removed")
	}
	result := chain.ProvenResult{Result: chain.Result{Tx: r.ID, Failure: r.Failure, Events: r.Events}, Index: r.Index, Proof: r.Proof}
	if err := verifyResult(&result, r.Header); err != nil {
		return fmt.Errorf("the receipt's id, events or proof are false: %w", err)
	}
	ledger, err := c.LedgerByID(ctx, r.Header.Ledger)
	if err != nil {
		return err
	}
	if ledger.name != r.Ledger {
		return fmt.Errorf("the receipt is from ledger %s, not %.40q", ledger.name, r.Ledger)
	}
	// This passes by the cache, because the receipt's own certificate must be good.
	header := &Header{CertifiedHeader: chain.CertifiedHeader{Header: *r.Header, Certificate: *r.Certificate}, Signers: r.Signers}
	if err := c.newLedger(c.nodesOf("", Known{ID: r.Header.Ledger}).At(ledger.everywhere().Nodes()...)).verifyReceiptHeader(ctx, header); err != nil {
		return fmt.Errorf("the receipt's block does not verify: %w", err)
	}
	return nil
}

// VerifyReceiptAnew is VerifyReceipt from the network's newest blocks, if a node proves those. An old checkpoint may
// accept signers that a later one will not: a forgery would pass, and the profile would lack a true block's proof.
// It returns *Undone for the true receipt of a success that a takeover has undone, and ErrUnchecked if that cannot be told, as offline.
func (c *Client) VerifyReceiptAnew(ctx context.Context, r *Receipt) error {
	if r.checkComplete() != nil || r.Header.Network != c.network {
		return c.verifyFields(ctx, r)
	}
	ledger, err := c.LedgerByID(ctx, r.Header.Ledger)
	if err != nil {
		return err
	}
	// Either witness moves the checkpoint. If neither answers, the checkpoint that there is decides.
	var fate standing.Fate
	var unknown error
	if r.Header.Ledger == chain.ProviderID {
		_, _ = c.verifier.Provider.KeptNewest(ctx)
	} else {
		fate, unknown = ledger.tracker.Fate(ctx)
	}
	if err := c.verifyFields(ctx, r); err != nil || !r.Succeeded() {
		return err
	}
	return ledger.keptBy(&fate, unknown, r.Height)
}

// verifyReceiptHeader needs nodes only once for a set that has been replaced.
func (l *Ledger) verifyReceiptHeader(ctx context.Context, header *Header) error {
	err := l.verifier.Advance(ctx, header)
	if !errors.Is(err, light.ErrOldSet) {
		return err
	}
	hash := header.Header.Hash()
	if slices.Contains(l.client.Profile().ProvenBlocks, hash) {
		// Whoever put it there may have been misled.
		return l.verifier.Refute(ctx, header)
	}
	if err = l.verifier.VerifyOld(ctx, header); IsOutage(err) {
		return fmt.Errorf("%w; for a machine without a network, verify the receipt online, and then export that home's network file", err)
	} else if err != nil {
		return err
	}
	l.client.update(func(p *Profile) bool { return p.learnBlocks(hash) })
	return nil
}
