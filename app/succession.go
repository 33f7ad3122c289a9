package app

import (
	"bytes"
	"cmp"
	"errors"

	"harbor/chain"
	"harbor/codec"
)

// TakeOver makes a copy of a ledger's bank the first state of its successor, which goes on with the same
// currency. It needs the Store itself, which no running application has.
func TakeOver(store Store, predecessor chain.LedgerID) {
	c := NewRun(store).Context(Namespace, Moment{Domain: chain.Domain{Ledger: predecessor}})
	c.changePort(func(*Context, *Port) {})
}

// SuccessionOf returns what a first state takes over, which is zero if it starts a line of its own.
func SuccessionOf(firstState Reader) chain.Succession {
	return NewUnmeteredView(firstState, Namespace, Moment{}).Port().succession()
}

func (p Port) succession() chain.Succession {
	return chain.Succession{Currency: p.Currency, Sent: p.Sent, Received: p.Received}
}

// HoldsForeign reports whether anyone on a ledger holds another consumer's currency.
func HoldsForeign(v *View) bool {
	for key := range holdings.KeysFrom(v.bank(), holdingKey{}) {
		if key.Asset != chain.ProviderID {
			return true
		}
	}
	return false
}

// IsInheritance reports whether a key belongs to a ledger's dealings with others, which only a successor keeps.
func IsInheritance(key []byte) bool {
	return bytes.HasPrefix(key, []byte(BankNamespace)) && !bytes.HasPrefix(key, []byte(balancePrefix)) && string(key) != supplyKey && !IsCredit(key) && !IsOfKeys(key)
}

// An Inheritance checks those entries of a first state, which anyone may have made. It is for programs
// that run applications, and its zero value is ready.
type Inheritance struct {
	port              Port
	entries, outgoing uint64
	// ofIssue counts the entries of SetIssue, which a new ledger has too.
	ofIssue uint64
}

var errNotInheritance = errors.New("it is nothing that the bank would write")

// Add refuses an entry that the bank could not read.
func (in *Inheritance) Add(key, value []byte) (err error) {
	in.entries++
	is := func(space *keySpace, keyBytes int) bool { return space.holds(key, keyBytes) }
	switch {
	case is(portCell.entries.keySpace, 0):
		in.port, err = codec.Decode[Port](value)
	case is(issueCell.entries.keySpace, 0):
		var issue Issue
		issue, err = codec.Decode[Issue](value)
		in.ofIssue, err = in.ofIssue+1, cmp.Or(err, issue.Check())
	case is(heraldCell.entries.keySpace, 0):
		in.ofIssue++
		_, err = codec.Decode[herald](value)
	case is(everBanned.entries.keySpace, 0):
		_, err = codec.Decode[bool](value)
	case is(bans.keySpace, 4+len(chain.Address{})):
		_, err = codec.Decode[struct{}](value)
	case is(arrearsOf.keySpace, 4):
		_, err = codec.Decode[arrears](value)
	case is(stopwatches.keySpace, len(chain.Address{})):
		_, err = codec.Decode[stopwatch](value)
	case is(rulings.keySpace, 8):
		_, err = codec.Decode[chain.Address](value)
	case is(dating.keySpace, 0):
		_, err = codec.Decode[Dating](value)
	case is(withheld.keySpace, 8):
		in.outgoing++
		_, err = codec.Decode[Withheld](value)
	case is(outgoing.keySpace, 8):
		in.outgoing++
		_, err = codec.Decode[chain.Transfer](value)
	case is(retained.keySpace, 8):
		_, err = codec.Decode[chain.Transfer](value)
	case is(retentionOf.keySpace, 0):
		_, err = codec.Decode[retention](value)
	case is(refusals.keySpace, 4+8):
		_, err = codec.Decode[string](value)
	case is(holdings.keySpace, len(chain.Address{})+4), is(newestFrom.keySpace, 4), is(loads.keySpace, 4+4+len(chain.Address{})),
		is(newestRuling.keySpace, len(chain.Address{})), is(timedSince.entries.keySpace, 0), is(withheldSince.keySpace, 0),
		is(guardBytes.entries.keySpace, 0), is(highestFrom.keySpace, 4), is(skipped.keySpace, 8), is(owedByAll.entries.keySpace, 0),
		is(aheadUntil.keySpace, 4+len(chain.Address{})):
		_, err = codec.Decode[uint64](value)
	case is(tabs.keySpace, 4):
		_, err = codec.Decode[tab](value)
	case is(carriers.keySpace, len(chain.Address{})+4):
		_, err = codec.Decode[chain.Asset](value)
	case is(unlisted.keySpace, 4+4):
		_, err = codec.Decode[unlistedRow](value)
	case is(fingerprints.keySpace, 4+8):
		_, err = codec.Decode[fingerprintRow](value)
	default:
		err = errNotInheritance
	}
	return err
}

// Succession returns what the entries claim.
func (in *Inheritance) Succession() (chain.Succession, error) {
	if in.entries > in.ofIssue && in.port.Currency == chain.ProviderID || in.port.Sent-in.port.Confirmed != in.outgoing {
		return chain.Succession{}, errors.New("it holds other ledgers' funds or transfers, but no whole record of a predecessor")
	}
	return in.port.succession(), nil
}
