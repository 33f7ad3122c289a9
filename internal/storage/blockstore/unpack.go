package blockstore

import (
	"encoding/binary"
	"slices"

	"harbor/chain"
)

// An unpacker reads what a packer wrote, field for field.
type unpacker struct {
	in        cursor
	accounts  *accounts
	addresses []chain.Address
	words     [][]byte

	network chain.Hash
	opening []byte
	expiry  uint64
	sender  chain.Address

	// results is all of the block's so far, end to end, and tx the transaction at hand.
	results, tx []byte
}

// contents is a block's body and its encoded results.
type contents struct {
	body    []byte
	results [][]byte
}

func unpack(header *chain.Header, named *accounts, packed []byte) (contents, error) {
	u := unpacker{
		in: cursor{data: packed}, accounts: named, addresses: make([]chain.Address, len(named.Senders)),
		network: header.Network, opening: txOpening(header.Ledger), expiry: uint64(header.Time),
	}
	for i, key := range named.Senders {
		u.addresses[i] = key.Address()
	}
	bodyBytes, resultBytes, front := u.in.below(chain.MaxBodyBytes+1), u.in.below(maxFrameBytes), u.in.bytes()
	if header.TxCount > chain.MaxBlockTxs || len(named.Senders) == 0 {
		return contents{}, errDamaged
	}
	body, results := append(make([]byte, 0, bodyBytes), front...), make([][]byte, header.TxCount+1)
	u.results = make([]byte, 0, resultBytes)
	for i := range header.TxCount {
		results[i] = u.nextTx()
		body = appendBytes(body, u.tx)
	}
	u.sender = chain.Address{}
	results[header.TxCount] = u.nextResult()
	if !u.in.done() || len(body) != bodyBytes || len(u.results) != resultBytes {
		return contents{}, errDamaged
	}
	return contents{body, results}, nil
}

// nextTx leaves a transaction in tx, and returns its result.
func (u *unpacker) nextTx() (result []byte) {
	in := &u.in
	sender := in.below(len(u.addresses))
	u.sender = u.addresses[sender]
	u.expiry += unzigzag(in.number())
	tx := append(append(u.tx[:0], u.opening...), u.accounts.Senders[sender][:]...)
	tx = binary.AppendUvarint(append(tx, byte(chain.SchemeExpiry)), u.expiry)
	tx = binary.AppendUvarint(tx, uint64(binary.BigEndian.Uint32(in.take(4))))

	result = u.nextResult()

	tx = append(tx, u.nextWord()...)
	operations := in.count()
	tx = appendNumber(tx, operations)
	for range operations {
		tx = u.appendOperationBody(appendBytes(tx, u.nextWord()))
	}
	id := chain.TxIDOf(u.network, tx, chain.Time(u.expiry))
	copy(result, id[:])
	tx = append(tx, in.take(signatureBytes)...)
	u.tx = tx
	return result
}

func unzigzag(number uint64) uint64 { return number>>1 ^ -(number & 1) }

// nextResult returns a result whose id is still zero.
func (u *unpacker) nextResult() []byte {
	in, start := &u.in, len(u.results)
	out := appendBytes(append(u.results, zeros[:idBytes]...), u.nextWord())
	events := in.count()
	out = appendNumber(out, events)
	for range events {
		out = appendBytes(out, u.nextWord())
		out = append(out, u.nextAccount()...)
		out = append(out, u.nextAccount()...)
		out = binary.AppendUvarint(out, in.number())
		out = appendBytes(out, in.bytes())
	}
	u.results = out
	return slices.Clip(out[start:])
}

func (u *unpacker) nextAccount() []byte {
	return u.account(u.in.below(firstOther + len(u.accounts.Others)))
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
	number := u.in.below(firstOther + len(u.accounts.Others))
	if number == nobody {
		return appendBytes(tx, u.in.bytes())
	}
	before, after := u.in.bytes(), u.in.bytes()
	tx = append(appendNumber(tx, len(before)+addressBytes+len(after)), before...)
	return append(append(tx, u.account(number)...), after...)
}

func (u *unpacker) nextWord() []byte {
	number := u.in.below(len(u.words) + 1)
	if number == 0 {
		u.words = append(u.words, u.in.bytes())
		number = len(u.words)
	}
	return u.words[number-1]
}

// mayName reports whether an event of the block could name an account.
func (a *accounts) mayName(account chain.Address) bool {
	return slices.Contains(a.Others, account) ||
		slices.ContainsFunc(a.Senders, func(key chain.PublicKey) bool { return key.Address() == account })
}
