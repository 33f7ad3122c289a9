package chain

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// An Asset is a ledger's currency, named by the id of the ledger that issued it. A successor takes
// over its predecessor's, so the id is always that of the first ledger of a line.
type Asset = LedgerID

// Abroad is the account that backs all of a ledger's own currency that other ledgers hold. Only a
// transfer that comes home takes anything out of it.
var Abroad = ReservedAddress("held on other ledgers")

// StakePool holds all stake on the provider, and DepositPool the deposits of launches. From version 3 of
// the rules no user can pay them, or Abroad, on any ledger.
var (
	StakePool   = ReservedAddress("stake")
	DepositPool = ReservedAddress("launch deposits")
)

// TabAccount returns the account that pays for the state which an origin's transfers add to a ledger, once that origin's
// tab there is full. Anybody can put the ledger's own currency in it, and nobody can take it out.
func TabAccount(origin Asset) Address {
	account := tabAccounts
	binary.BigEndian.PutUint32(account[tabMarkBytes:], uint32(origin))
	return account
}

// All tab accounts begin alike, so that a ledger can refuse funds which one could never use.
var tabAccounts = ReservedAddress("tabs")

const tabMarkBytes = len(Address{}) - 4

// Tab returns the origin whose TabAccount an address is.
func (a Address) Tab() (origin Asset, isTab bool) {
	return Asset(binary.BigEndian.Uint32(a[tabMarkBytes:])), [tabMarkBytes]byte(a[:]) == [tabMarkBytes]byte(tabAccounts[:])
}

// MaxTransferMemo bounds a transfer's memo, in bytes.
const MaxTransferMemo = 64

// A Transfer is funds on their way from an account on one ledger to an account on another.
type Transfer struct {
	// Origin names the sending ledger by its currency. With Number it identifies the transfer.
	Origin      Asset    `json:"origin"`
	Number      uint64   `json:"number"`
	Destination LedgerID `json:"destination"`
	Asset       Asset    `json:"asset"`
	From        Address  `json:"from"`
	To          Address  `json:"to"`
	Amount      uint64   `json:"amount"`
	Memo        string   `json:"memo,omitempty" max:"64"`
	// Refusal is a failure code. A transfer that has one is on its way back to From.
	Refusal string `json:"refusal,omitempty" max:"32"`
}

// A Succession says that a first state goes on from a retired ledger's, and how far that had come.
type Succession struct {
	// Currency names the line of ledgers. It is 0 in a first state that succeeds none.
	Currency Asset `json:"currency"`
	// Sent and Received count the transfers to and from the provider that the state includes.
	Sent     uint64 `json:"sent"`
	Received uint64 `json:"received"`
}

// The kinds of event about other ledgers, from version 2 of the rules.
const (
	// EventAssetMoved is to another ledger's currency what EventTransfer is to the ledger's own: nothing
	// else changes such a balance. Its Subject is the asset. Funds arrive from Abroad and leave to it.
	EventAssetMoved = "asset:moved"
	// These follow the event that changed the balance, and describe the transfer: see TransferOf.
	EventSent     = "asset:sent"
	EventArrived  = "asset:arrived"
	EventReturned = "asset:returned"
	// EventMemo follows the EventReturned of a transfer that has a memo, which is its Subject. It came with version 3.
	EventMemo = "asset:memo"
)

// Event describes the transfer. The Subject is "origin:number:destination:asset:" and then the memo,
// or for a transfer that was returned the refusal.
func (t *Transfer) Event(kind string) Event {
	subject := make([]byte, 0, 128)
	for _, n := range [...]uint64{uint64(t.Origin), t.Number, uint64(t.Destination), uint64(t.Asset)} {
		subject = append(strconv.AppendUint(subject, n, 10), ':')
	}
	note := t.Memo
	if kind == EventReturned {
		note = t.Refusal
	}
	return Event{Kind: kind, From: t.From, To: t.To, Amount: t.Amount, Subject: string(append(subject, note...))}
}

// TransferOf returns the transfer that an event describes, if it is of a kind that does.
func TransferOf(event Event) (t Transfer, described bool) {
	if event.Kind != EventSent && event.Kind != EventArrived && event.Kind != EventReturned {
		return t, false
	}
	fields := strings.SplitN(event.Subject, ":", 5)
	if len(fields) < 5 {
		return t, false
	}
	t = Transfer{From: event.From, To: event.To, Amount: event.Amount, Memo: fields[4]}
	if event.Kind == EventReturned {
		t.Memo, t.Refusal = "", fields[4]
	}
	_, err := fmt.Sscan(strings.Join(fields[:4], " "), &t.Origin, &t.Number, &t.Destination, &t.Asset)
	return t, err == nil
}

// TransferAt is TransferOf for one of a result's events. It also finds the memo of a transfer that came back.
func TransferAt(events []Event, index int) (t Transfer, described bool) {
	t, described = TransferOf(events[index])
	if next := index + 1; t.Refusal != "" && next < len(events) && events[next].Kind == EventMemo {
		t.Memo = events[next].Subject
	}
	return t, described
}

// SplitTransfers returns the packet with only the entries of its log, and the proof of transfers that
// follows them, if there is one. It travels as one entry too many, so that every release decodes the block.
func (p *Packet) SplitTransfers() (log *Packet, proof []byte) {
	last := len(p.Entries) - 1
	if last < 0 || p.After.Length+uint64(last) != p.Header.Log.Length || len(p.Entries[last]) == 0 {
		return p, nil
	}
	return &Packet{CertifiedHeader: p.CertifiedHeader, After: p.After, Entries: p.Entries[:last]}, p.Entries[last]
}
