// Package abi is what a node and a module agree on. A module outlives the release that built it, so no number or
// layout here may change: new ones go at the end.
//
// A module exports _start and harbor_call(entry, index, length), and imports three functions from "harbor":
//
//	ready(inbox)              ends _start. The node keeps the memory as it then is, and starts each call from it.
//	call(what, a, b, c, out)  makes a Call. All but the first are an address and a length. It returns the length
//	                          of the reply, or -1 for none, and puts the reply in out if it fits.
//	fetch(out)                copies the last reply, which did not fit.
//
// Before each call the node puts a Header in the inbox, and after it length bytes of input.
package abi

import (
	"unsafe"

	"harbor/chain"
)

// An Entry is a part of an application that a node can call. The index says which operation or query.
type Entry uint32

// The entries.
const (
	Describe Entry = iota
	Check
	Apply
	Spends
	Query
	FromJSON
	ToJSON
	EveryBlock
	OnArrival
	OnReturn
	IsKeyless
	CheckMove
	Init
)

// A Call is something that a module asks of the node. Most are the method of app.View or app.Context that has
// their name. Their first argument is then an Order, and those that can fail reply with the failure's code.
type Call uint32

// The calls by which an entry answers.
const (
	Output  Call = iota // the answer's bytes
	Fail                // code, detail, stack. The last one stands, even if the call is then stopped
	Checked             // an Order whose Amount is the rules that the arguments need. Only hints follow
	HintEntry
	HintAccount
)

// The calls that compute.
const (
	Spend         Call = 32 + iota
	SHA256             // message
	VerifyEd25519      // key, message, signature. There is a reply if it is valid
	VerifyP256
)

// The calls that read. A key is without its namespace, so a module can name none but its own and the bank's.
const (
	Get  Call = 64 + iota // key
	Seek                  // prefix, from. The reply is the key's length in a byte, the key and the value
	Balance
	HasAccount
	Supply
	AssetBalance
	FeeCredit
	Port
	Outgoing
	// These reply with an Order for the first entry at or after their own Order's From and Asset.
	NextBalance
	NextHolding
	NextFeeCredit
	// These are Get and Seek for the bank's entries, from version 6 of the rules.
	GetOfBank
	SeekOfBank
)

// The calls that need a block, which a query lacks.
const (
	Set    Call = 128 + iota // key, value
	Delete                   // key
	Emit                     // an Order, kind, subject
	OpenAccount
	Transfer
	Burn
	TransferAsset
	Sponsor
	Send // an Order, memo. SentNumber then gives the transfer's number
	SentNumber
	IsHarbors // also true of a shared account that has not been opened
	WaiveVital
	HasWaivedVital
)

// The sizes of the inbox, and of the Header at its start.
const (
	InboxBytes  = 64 << 10
	HeaderBytes = int(unsafe.Sizeof(Header{}))
)

// A Header is the block and the sender of a call.
type Header struct {
	Network        chain.Hash
	Height         uint64
	Time           chain.Time
	Ledger         chain.LedgerID
	Version, Rules uint32
	Sender         chain.Address
}

// An Order has the arguments of a Call. One about a single account has it in From, and one about a number in Amount.
type Order struct {
	From, To chain.Address
	Asset    chain.Asset
	Ledger   chain.LedgerID
	Amount   uint64
}

// Plain types travel as they lie in memory, which costs a guest no fuel. They have no padding, and WebAssembly
// and every processor that Harbor runs on are little-endian.
type Plain interface{ Header | Order | uint64 }

// Bytes returns a value's own memory.
func Bytes[T Plain](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// Read undoes Bytes. Missing bytes count as zeros.
func Read[T Plain](bytes []byte) (value T) {
	copy(Bytes(&value), bytes)
	return value
}
