package blockstore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/fields"
	"harbor/internal/storage/hashtable"
)

// A result says little that its transaction does not: its id is the transaction's hash, and its
// events mostly name the sender and an address in the operation. So a block is stored packed, each
// transaction with its result, and with no id, and no key, address or kind twice.

// accounts is what a packed block has in place of its results.
type accounts struct {
	// Marker is 0, with which no plain list of results starts.
	Marker uint8
	// Senders is each chain.Signer's key, and Others every further address that an event names.
	Senders []chain.PublicKey
	Others  []chain.Address
}

// isPacked tells the two forms of a block's results, or of a set, apart.
func isPacked(part []byte) bool { return len(part) > 0 && part[0] == 0 }

// The numbers that stand for an account.
const (
	nobody = iota
	theSender
	firstOther
)

const (
	addressBytes = len(chain.Address{})
	idBytes      = len(chain.TxID{})
)

// zeros is the id of a block's own result, and begins with the address of nobody.
var zeros chain.TxID

// These bound the search of an operation for the addresses that its events name.
const (
	maxSought     = 2 * chain.MaxOperations
	searchedBytes = 64
)

const commonWords = 8

// txOpening returns the bytes that come before the signer in each of a ledger's transactions.
func txOpening(ledger chain.LedgerID) []byte {
	return codec.Append([]byte{chain.FormatVersion}, &ledger)
}

// Senders are numbered in runs of senderRun, which alternate between plain keys and senders of chain.SchemeAccount.
// It is part of the stored format, and so follows no limit.
const senderRun = 131_072

func senderNumber(place int, isNamed bool) int {
	number := place/senderRun*2*senderRun + place%senderRun
	if isNamed {
		number += senderRun
	}
	return number
}

func senderOf(number int) (place int, isNamed bool) {
	return number/(2*senderRun)*senderRun + number%senderRun, number/senderRun%2 == 1
}

// A packer keeps its room from one block to the next.
type packer struct {
	accounts accounts
	out      []byte

	senders, others hashtable.Table
	words           map[string]int
	// common is the first words, which are quicker to compare than to hash. Most blocks have no others.
	common []string
	// addresses has the address of each of the senders.
	addresses []chain.Address

	network chain.Hash
	opening []byte
	// These are of the transaction at hand. sought is the places in Others of those that its events name.
	layout fields.Layout
	expiry chain.Time
	sender chain.Address
	sought []int
	// fetched only keeps the compiler from dropping the reads that it adds up.
	fetched uint64
}

var packers = sync.Pool{New: func() any {
	return &packer{words: map[string]int{}}
}}

func newPacker(domain chain.Domain, time chain.Time) *packer {
	p := packers.Get().(*packer)
	p.senders.Empty()
	p.others.Empty()
	clear(p.words)
	p.accounts = accounts{Senders: p.accounts.Senders[:0], Others: p.accounts.Others[:0]}
	p.out, p.addresses, p.common = p.out[:0], p.addresses[:0], p.common[:0]
	p.network, p.opening, p.expiry = domain.Network, txOpening(domain.Ledger), time
	return p
}

// addOwnResult takes the block's own result, which comes last.
func (p *packer) addOwnResult(result []byte) bool {
	p.sender = chain.Address{}
	return p.addResult(result)
}

// addTx is false for a transaction that it cannot take apart.
func (p *packer) addTx(tx, result []byte, isFirst bool) bool {
	l, scheme := &p.layout, len(p.opening)
	if !l.Read(tx) || l.Key.Start != scheme+1 || !bytes.HasPrefix(tx, p.opening) {
		return false
	}
	signer, rest := chain.Signer{Scheme: chain.Scheme(tx[scheme]), Key: chain.PublicKey(l.Key.In(tx))}, tx[l.End:]
	isPlain := signer.Scheme == chain.SchemeEd25519 && len(rest) == signatureBytes
	id := chain.TxID(result)
	// Execution gives every result its transaction's id. Hashing them all again would add a third to
	// the work, and one shows that this ledger's ids are made as unpack makes them.
	if !isPlain && signer.Scheme != chain.SchemeAccount || id.Expiry() != l.Guard.Expiry || isFirst && id != chain.TxIDOf(p.network, chain.TxBodyOf(tx), id.Expiry()) {
		return false
	}
	p.addSender(signer)
	p.out, p.expiry = fields.AppendPackedGuard(p.out, l.Guard, p.expiry), l.Guard.Expiry
	isWhole := p.addResult(result)
	p.addWord(l.Terms.In(tx))
	p.out = fields.AppendNumber(p.out, len(l.Operations()))
	for _, operation := range l.Operations() {
		p.addWord(operation.Kind.In(tx))
		p.addOperationBody(operation.Body.In(tx))
	}
	if !isPlain {
		p.out = fields.AppendNumber(p.out, len(rest))
	}
	p.out = append(p.out, rest...)
	return isWhole
}

// placeOf returns the place of an account in a list, at whose end it goes if it is new.
func placeOf[T comparable](table *hashtable.Table, list *[]T, account T, hash uint32) int {
	for place := range table.Candidates(hash) {
		if (*list)[place] == account {
			return int(place)
		}
	}
	table.Add(hash, uint32(len(*list)))
	*list = append(*list, account)
	return len(*list) - 1
}

// prefetchedTxs is how many transactions wait for memory together.
const prefetchedTxs = 32

// prefetch reads at most prefetchedTxs, and the slots of their senders and of the last account that each one's events name.
func (p *packer) prefetch(txs, results [][]byte) {
	for i, tx := range txs {
		if len(tx) > 0 && len(results[i]) > 0 {
			p.fetched += uint64(tx[0] + tx[len(tx)/2] + tx[len(tx)-1] + results[i][len(results[i])-1])
		}
	}
	var senders, others [prefetchedTxs]uint32
	for i, tx := range txs {
		sender := fields.Cursor{Data: tx, At: min(len(p.opening)+1, len(tx))}
		senders[i], others[i] = hashtable.Hash(sender.Take(len(chain.PublicKey{}))), hashtable.Hash(lastNamed(results[i]))
	}
	for i := range txs {
		p.fetched += p.senders.Prefetch(senders[i]) + p.others.Prefetch(others[i])
	}
}

func lastNamed(result []byte) (account []byte) {
	in := fields.Cursor{Data: result, At: min(idBytes, len(result))}
	in.Bytes()
	for range in.Count() {
		in.Bytes()
		in.Take(addressBytes)
		account = in.Take(addressBytes)
		in.Number()
		in.Bytes()
	}
	return account
}

func (p *packer) addSender(signer chain.Signer) {
	key := signer.Key
	place := placeOf(&p.senders, &p.accounts.Senders, key, hashtable.Hash(key[:]))
	if place == len(p.addresses) {
		p.addresses = append(p.addresses, key.Address())
	}
	isNamed := signer.Scheme == chain.SchemeAccount
	if p.sender = p.addresses[place]; isNamed {
		p.sender = chain.Address(key[:])
	}
	p.out = fields.AppendNumber(p.out, senderNumber(place, isNamed))
}

// addResult leaves out the id.
func (p *packer) addResult(result []byte) bool {
	in := fields.Cursor{Data: result, At: idBytes}
	p.addWord(in.Bytes())
	events := in.Count()
	p.out, p.sought = fields.AppendNumber(p.out, events), p.sought[:0]
	for range events {
		p.addWord(in.Bytes())
		p.addAccount(chain.Address(in.Take(addressBytes)))
		p.addAccount(chain.Address(in.Take(addressBytes)))
		p.out = binary.AppendUvarint(p.out, in.Number())
		p.out = fields.AppendBytes(p.out, in.Bytes())
	}
	return in.Done()
}

func (p *packer) addAccount(address chain.Address) {
	switch address {
	case chain.Address{}:
		p.out = append(p.out, nobody)
	case p.sender:
		p.out = append(p.out, theSender)
	default:
		place := placeOf(&p.others, &p.accounts.Others, address, hashtable.Hash(address[:]))
		p.out = fields.AppendNumber(p.out, firstOther+place)
		if len(p.sought) < maxSought && !slices.Contains(p.sought, place) {
			p.sought = append(p.sought, place)
		}
	}
}

// addOperationBody cuts out one address, which it must search for: only the application knows the fields.
func (p *packer) addOperationBody(body []byte) {
	for _, place := range p.sought {
		if at := bytes.Index(body[:min(len(body), searchedBytes)], p.accounts.Others[place][:]); at >= 0 {
			p.out = fields.AppendBytes(fields.AppendBytes(fields.AppendNumber(p.out, firstOther+place), body[:at]), body[at+addressBytes:])
			return
		}
	}
	p.out = fields.AppendBytes(append(p.out, nobody), body)
}

// addWord writes bytes that are likely to recur: the first time after a 0, and then by their number.
func (p *packer) addWord(word []byte) {
	for i, common := range p.common {
		if common == string(word) {
			p.out = append(p.out, byte(i+1))
			return
		}
	}
	number := p.words[string(word)]
	if p.out = fields.AppendNumber(p.out, number); number > 0 {
		return
	}
	p.out, p.words[string(word)] = fields.AppendBytes(p.out, word), len(p.words)+1
	if len(p.common) < commonWords {
		p.common = append(p.common, string(word))
	}
}
