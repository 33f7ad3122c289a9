package blockstore

import (
	"encoding/binary"
	"slices"

	"harbor/chain"
	"harbor/internal/fields"
	"harbor/internal/storage/aside"
)

// An unpacker reads what a packer wrote, field for field.
type unpacker struct {
	in        fields.Cursor
	accounts  *accounts
	addresses []chain.Address
	words     [][]byte

	opening []byte
	expiry  chain.Time
	sender  chain.Address

	// results is all of the block's so far, end to end, and tx the transaction at hand.
	results, tx []byte
}

// contents is a block's body and its encoded results.
type contents struct {
	body    []byte
	results [][]byte
}

// unpack takes the first transactions from pieces, if there are any.
func unpack(header *chain.Header, named *accounts, packed []byte, pieces ...[]byte) (contents, error) {
	u := unpacker{
		in: fields.Cursor{Data: packed}, accounts: named, addresses: make([]chain.Address, len(named.Senders)),
		opening: txOpening(header.Ledger), expiry: header.Time,
	}
	aside.InShares(len(named.Senders), hashesPerThread, func(first, end int) {
		for i := first; i < end; i++ {
			u.addresses[i] = named.Senders[i].Address()
		}
	})
	bodyBytes, resultBytes, front := u.in.Below(chain.MaxBodyBytes+1), u.in.Below(maxFrameBytes), u.in.Bytes()
	if header.TxCount > chain.MaxBlockTxs || len(named.Senders) == 0 || u.in.Failed() {
		return contents{}, errDamaged
	}
	if len(pieces) > 0 {
		u.in = fields.Cursor{Data: slices.Concat(append(pieces, packed[u.in.At:])...)}
	}
	body, results := append(make([]byte, 0, bodyBytes), front...), make([][]byte, header.TxCount+1)
	u.results = make([]byte, 0, resultBytes)
	txs := make([]unnamedTx, header.TxCount)
	for i := range txs {
		results[i] = u.nextTx()
		body = fields.AppendBytes(body, u.tx)
		txs[i] = unnamedTx{fields.Span{Start: len(body) - len(u.tx), End: len(body)}, u.expiry}
	}
	u.sender = chain.Address{}
	results[header.TxCount] = u.nextResult()
	if !u.in.Done() || len(body) != bodyBytes || len(u.results) != resultBytes {
		return contents{}, errDamaged
	}
	aside.InShares(len(txs), hashesPerThread, func(first, end int) {
		for i := first; i < end; i++ {
			id := chain.TxIDOf(header.Network, chain.TxBodyOf(txs[i].In(body)), txs[i].expiry)
			copy(results[i], id[:])
		}
	})
	return contents{body, results}, nil
}

// hashesPerThread is the fewest addresses or ids for which a thread is worth waking.
const hashesPerThread = 2048

// An unnamedTx is a transaction in a body, whose result still lacks its id.
type unnamedTx struct {
	fields.Span
	expiry chain.Time
}

// nextTx leaves a transaction in tx, and returns its result without the id.
func (u *unpacker) nextTx() (result []byte) {
	in := &u.in
	signer := u.nextSender()
	guard := in.PackedGuard(u.expiry)
	tx := append(append(append(u.tx[:0], u.opening...), byte(signer.Scheme)), signer.Key[:]...)
	tx, u.expiry = fields.AppendGuard(tx, guard), guard.Expiry

	result = u.nextResult()

	tx = append(tx, u.nextWord()...)
	operations := in.Count()
	tx = fields.AppendNumber(tx, operations)
	for range operations {
		tx = u.appendOperationBody(fields.AppendBytes(tx, u.nextWord()))
	}
	rest := signatureBytes
	if signer.Scheme == chain.SchemeAccount {
		rest = in.Count()
	}
	tx = append(tx, in.Take(rest)...)
	u.tx = tx
	return result
}

func (u *unpacker) nextSender() chain.Signer {
	place, isNamed := senderOf(u.in.Below(2 * (len(u.addresses) + senderRun)))
	if u.in.Require(place < len(u.addresses)); u.in.Failed() {
		return chain.Signer{}
	}
	signer := chain.Signer{Scheme: chain.SchemeEd25519, Key: u.accounts.Senders[place]}
	if u.sender = u.addresses[place]; isNamed {
		u.sender, signer.Scheme = chain.Address(signer.Key[:]), chain.SchemeAccount
	}
	return signer
}

// nextResult returns a result whose id is still zero.
func (u *unpacker) nextResult() []byte {
	in, start := &u.in, len(u.results)
	out := fields.AppendBytes(append(u.results, zeros[:idBytes]...), u.nextWord())
	events := in.Count()
	out = fields.AppendNumber(out, events)
	for range events {
		out = fields.AppendBytes(out, u.nextWord())
		out = append(out, u.nextAccount()...)
		out = append(out, u.nextAccount()...)
		out = binary.AppendUvarint(out, in.Number())
		out = fields.AppendBytes(out, in.Bytes())
	}
	u.results = out
	return slices.Clip(out[start:])
}

func (u *unpacker) nextAccount() []byte {
	return u.account(u.in.Below(firstOther + len(u.accounts.Others)))
}

func (u *unpacker) account(number int) []byte {
	switch number {
	case nobody:
		return zeros[:addressBytes]
	case theSender:
		return u.sender[:]
	default:
		return u.accounts.Others[number-firstOther][:]
	}
}

func (u *unpacker) appendOperationBody(tx []byte) []byte {
	number := u.in.Below(firstOther + len(u.accounts.Others))
	if number == nobody {
		return fields.AppendBytes(tx, u.in.Bytes())
	}
	before, after := u.in.Bytes(), u.in.Bytes()
	tx = append(fields.AppendNumber(tx, len(before)+addressBytes+len(after)), before...)
	return append(append(tx, u.account(number)...), after...)
}

func (u *unpacker) nextWord() []byte {
	number := u.in.Below(len(u.words) + 1)
	if number == 0 {
		u.words = append(u.words, u.in.Bytes())
		number = len(u.words)
	}
	return u.words[number-1]
}

// mayName reports whether an event of the block could name an account.
func (a *accounts) mayName(account chain.Address) bool {
	named := chain.AccountSigner(account).Key
	return slices.Contains(a.Others, account) ||
		slices.ContainsFunc(a.Senders, func(key chain.PublicKey) bool { return key == named || key.Address() == account })
}
