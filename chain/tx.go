package chain

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harbor/codec"
	"harbor/internal/shorthash"
)

// The limits of a transaction.
const (
	MaxTxBytes    = 16 << 10
	MaxOperations = 16
	MaxMemoBytes  = 256
	// MaxTxLifetime is how far ahead of its block a transaction may expire, and so how long a
	// ledger remembers an id.
	MaxTxLifetime = 2 * Minute
)

// A Scheme tags a kind of signer or of replay guard, so that others can be added.
type Scheme uint8

// The schemes of this format version.
const (
	SchemeEd25519 Scheme = 1
	// SchemeAccount came with ProvenRules. Such a transaction names its sender, and the keys come with their signatures.
	SchemeAccount Scheme = 2
	SchemeExpiry  Scheme = 1
)

// A Signer is who sends a transaction. Under SchemeAccount, Key is the account's address and then zeros.
type Signer struct {
	Scheme Scheme    `json:"scheme"`
	Key    PublicKey `json:"key"`
}

// AccountSigner returns the signer of SchemeAccount.
func AccountSigner(account Address) Signer {
	signer := Signer{Scheme: SchemeAccount}
	copy(signer.Key[:], account[:])
	return signer
}

// A Guard keeps a transaction from applying twice. There is no nonce: a ledger remembers an id
// until it has expired.
type Guard struct {
	Scheme Scheme `json:"scheme"`
	// Expiry is the time of the last block that may hold the transaction.
	Expiry Time `json:"expiry"`
	// Salt tells apart transactions that are otherwise the same.
	Salt uint32 `json:"salt"`
}

// SaltsPerTry is what a signer adds to a salt, to repeat a failed transaction whose expiry is a whole minute. From version 6
// of the rules only one such try succeeds.
const SaltsPerTry = 1 << 28

// An Operation is one step of a transaction. The ledger's application gives Body its meaning.
type Operation struct {
	Kind string `json:"kind" max:"32"`
	Body Bytes  `json:"body"`
}

// A TxBody is the signed part of a transaction. Its operations succeed or fail together.
//
// The packers of the block log and of the peer links find its fields with fields.Layout, which must change with it.
type TxBody struct {
	Version uint8    `json:"version"`
	Ledger  LedgerID `json:"ledger_id"`
	Signer  Signer   `json:"signer"`
	Guard   Guard    `json:"guard"`
	// MaxFee is the most that the sender will pay. The ledger charges its own flat fee, and its price
	// for the state that the transaction adds.
	MaxFee uint64 `json:"max_fee"`
	// After names a transaction that must have succeeded within MaxTxLifetime before this one.
	After      *TxID       `json:"after,omitempty"`
	Memo       string      `json:"memo,omitempty" max:"256"`
	Operations []Operation `json:"operations" max:"16"`
	// Payer bears the fee in place of the sender. It and Proposal need SchemeAccount.
	Payer *Address `json:"payer,omitempty" codec:"added"`
	// Proposal, unless 0, is the sender's proposal of these operations, whose approvals count beside the signatures.
	Proposal uint64 `json:"proposal,omitempty" codec:"added"`
}

// A Tx is a parsed transaction. Its bytes are its body's and then the signature, or the seals.
type Tx struct {
	TxBody
	Raw    []byte
	ID     TxID
	Sender Address
	digest Hash
	// Seals is nil under SchemeEd25519.
	Seals *Seals
}

// FeePayer returns the account that bears the fee.
func (tx *Tx) FeePayer() Address {
	if tx.Payer != nil {
		return *tx.Payer
	}
	return tx.Sender
}

// A TxID names a transaction: six bytes of its expiry, then 26 of the digest that was signed.
// So an id alone tells which blocks could hold it, and when its absence is final.
type TxID [32]byte

// SignTx is NewTx and WithSeal, for a key in memory.
func SignTx(network Hash, key PrivateKey, body TxBody) (*Tx, error) {
	body.Signer = Signer{Scheme: SchemeEd25519, Key: key.Public()}
	raw := body.encode()
	signature := key.Sign(txDigest(network, raw))
	return ParseTx(network, append(raw, signature[:]...))
}

// NewTx fills in the version, the signer and the guard's scheme of body. The transaction has no signature yet.
func NewTx(network Hash, signer Signer, body TxBody) (*Tx, error) {
	trailer := make([]byte, len(Signature{}))
	if body.Signer = signer; signer.Scheme == SchemeAccount {
		trailer = new(Seals).trailer()
	}
	return ParseTx(network, append(body.encode(), trailer...))
}

func (b *TxBody) encode() []byte {
	b.Version, b.Guard.Scheme = FormatVersion, SchemeExpiry
	return txCodec.Append(make([]byte, 0, 160), b)
}

// ParseTx decodes a transaction, which keeps raw. It does not check the signature.
func ParseTx(network Hash, raw []byte) (*Tx, error) {
	tx, err := new(txSpace).decode(raw)
	if err == nil {
		tx.name(txDigest(network, tx.Body()), tx.Signer.Key.Address())
	}
	return tx, err
}

// ParseTxs is ParseTx for transactions that live and end together, as those of a block do. They share
// their memory, so whoever keeps one keeps its neighbours too.
func ParseTxs(network Hash, raw [][]byte) (txs []*Tx, err error) {
	txs = make([]*Tx, len(raw))
	batch, prefix := hashBatches.Get().(*hashBatch), txPrefix(network)
	defer hashBatches.Put(batch)
	var spaces []txSpace
	for i := range raw {
		if len(spaces) == 0 {
			spaces = make([]txSpace, min(len(raw)-i, txsPerAllocation))
		}
		if txs[i], err = spaces[0].decode(raw[i]); err != nil {
			return nil, err
		}
		if spaces = spaces[1:]; (i+1)%hashBatchSize == 0 || i+1 == len(raw) {
			nameAll(batch, prefix, txs[i-i%hashBatchSize:i+1])
		}
	}
	return txs, nil
}

// ParseEach is ParseTx for transactions that come together and may end apart. It hashes them together, and each keeps a copy of its bytes.
// It fills txs and errs, which are as long as raw.
func ParseEach(network Hash, raw [][]byte, txs []*Tx, errs []error) {
	batch, prefix := hashBatches.Get().(*hashBatch), txPrefix(network)
	defer hashBatches.Put(batch)
	unnamed := make([]*Tx, 0, hashBatchSize)
	for i := range raw {
		txs[i], errs[i] = new(txSpace).decode(slices.Clone(raw[i]))
		if errs[i] == nil {
			unnamed = append(unnamed, txs[i])
		}
		if len(unnamed) == hashBatchSize || i+1 == len(raw) {
			nameAll(batch, prefix, unnamed)
			unnamed = unnamed[:0]
		}
	}
}

var hashBatches = sync.Pool{New: func() any { return new(hashBatch) }}

// nameAll gives a batch of transactions their ids and senders.
func nameAll(batch *hashBatch, prefix []byte, txs []*Tx) {
	for i, tx := range txs {
		batch.put(i, addressTag, tx.Signer.Key[:])
	}
	batch.sum(len(txs))
	var senders [hashBatchSize]Hash
	for i, tx := range txs {
		senders[i] = batch.digest(i)
		batch.put(i, prefix, tx.Body())
	}
	batch.sum(len(txs))
	for i, tx := range txs {
		tx.name(batch.digest(i), Address(senders[i][:]))
	}
}

func (tx *Tx) name(digest Hash, sender Address) {
	if tx.Seals != nil {
		sender = Address(tx.Signer.Key[:])
	}
	tx.digest, tx.Sender, tx.ID = digest, sender, newTxID(tx.Guard.Expiry, digest)
}

// Body returns the bytes that are signed, from which the id follows.
func (tx *Tx) Body() []byte { return tx.Raw[:bodySize(tx.Raw)] }

// bodySize is 0 or less if there is no room for a body. The signer's scheme follows the version and the ledger's id.
func bodySize(raw []byte) int {
	scheme := 2
	for scheme < len(raw) && raw[scheme-1] >= 0x80 {
		scheme++
	}
	if scheme < len(raw) && Scheme(raw[scheme]) == SchemeAccount {
		return bodyBeforeSeals(raw)
	}
	return len(raw) - len(Signature{})
}

// txsPerAllocation bounds what a list of malformed transactions can make a node allocate.
const txsPerAllocation = 256

// A txSpace is a transaction with room for one operation, which is what nearly all have.
type txSpace struct {
	tx         Tx
	operations [1]Operation
}

var txCodec = codec.For[TxBody]()

// decode does all but the hashing.
func (s *txSpace) decode(raw []byte) (*Tx, error) {
	tx := &s.tx
	tx.Raw, tx.Operations = raw, s.operations[:0]
	size := bodySize(raw)
	switch {
	case len(raw) > MaxTxBytes:
		return nil, fmt.Errorf("the transaction has %d bytes, over the limit of %d", len(raw), MaxTxBytes)
	case size <= 0:
		return nil, errors.New("the transaction is too short to hold a signature")
	case raw[0] != FormatVersion:
		return nil, fmt.Errorf("the transaction has format version %d, not %d", raw[0], FormatVersion)
	}
	if err := txCodec.DecodeInto(raw[:size], &tx.TxBody); err != nil {
		return nil, fmt.Errorf("the transaction has a %w", err)
	}
	switch {
	case tx.Signer.Scheme != SchemeEd25519 && tx.Signer != AccountSigner(Address(tx.Signer.Key[:])) || tx.Guard.Scheme != SchemeExpiry:
		return nil, errors.New("the transaction has an unknown kind of signer or replay guard")
	case len(tx.Operations) == 0:
		return nil, errors.New("the transaction has no operation")
	case tx.Guard.Expiry > EndOfTime:
		return nil, errors.New("the transaction's expiry is not a time")
	case tx.MaxFee > MaxAmount:
		return nil, fmt.Errorf("the transaction's fee is over the limit of %d", MaxAmount)
	case tx.Signer.Scheme == SchemeAccount:
		return tx.withSealsFrom(size)
	case tx.Payer != nil || tx.Proposal != 0:
		return nil, errors.New("the transaction has a payer or a proposal, and so must name its sender")
	}
	return tx, nil
}

func (tx *Tx) withSealsFrom(offset int) (_ *Tx, err error) {
	if sender := Address(tx.Signer.Key[:]); sender.IsZero() || tx.Payer != nil && (tx.Payer.IsZero() || *tx.Payer == sender) {
		return nil, errors.New("the transaction's sender or payer is nobody, or they are the same")
	}
	if tx.Seals, err = decodeSeals(tx.Raw[offset:]); err != nil {
		return nil, err
	}
	if tx.Payer == nil && len(tx.Seals[AsPayer].List) > 0 {
		return nil, errors.New("the transaction has a payer's signature, and names no payer")
	}
	return tx, nil
}

// TxIDOf returns the id of the transaction with an encoded body, whose expiry the caller has read.
func TxIDOf(network Hash, body []byte, expiry Time) TxID {
	return newTxID(expiry, txDigest(network, body))
}

func newTxID(expiry Time, digest Hash) (id TxID) {
	binary.BigEndian.PutUint64(id[:], uint64(expiry)<<16)
	copy(id[6:], digest[:])
	return id
}

func txDigest(network Hash, body []byte) Hash {
	return shorthash.Sum(append(txPrefix(network), body...))
}

func txPrefix(network Hash) []byte { return append(labelled("tx"), network[:]...) }

// Expiry returns the time of the last block that may hold the transaction.
func (id TxID) Expiry() Time { return Time(binary.BigEndian.Uint64(id[:]) >> 16) }

func (id TxID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText writes the id in hexadecimal.
func (id TxID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads an id in hexadecimal.
func (id *TxID) UnmarshalText(text []byte) error { return parseHex(id[:], text, "transaction id") }
