package app

import (
	"iter"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// Inside a module, each method of the bank asks the node, which runs the same method there. So no module can make
// funds, or depends on how the bank keeps them. These are the forms that the node's replies take.

// A nodeState is one namespace of the entries that the node holds.
type nodeState struct {
	get, seek abi.Call
	// namespace starts each key here, and the node's calls leave it out. The application's own is empty.
	namespace string
}

var nodeBank = nodeState{abi.GetOfBank, abi.SeekOfBank, BankNamespace}

func (s *nodeState) Get(key []byte) ([]byte, bool) {
	return guest.Call(s.get, key[len(s.namespace):], nil, nil)
}

func (s *nodeState) Seek(prefix, from []byte) (key, value []byte, found bool) {
	entry, found := guest.Call(s.seek, prefix[len(s.namespace):], from[len(s.namespace):], nil)
	if !found {
		return nil, nil, false
	}
	key, value = entry[1:1+int(entry[0])], entry[1+int(entry[0]):]
	if s.namespace != "" {
		key = append([]byte(s.namespace), key...)
	}
	return key, value, true
}

func askToWrite(key, value []byte) {
	if value == nil {
		guest.Call(abi.Delete, key, nil, nil)
	} else {
		guest.Call(abi.Set, key, value, nil)
	}
}

// askToMove makes a call that can fail.
func askToMove(call abi.Call, order abi.Order, memo string) error {
	if code, failed := guest.Call(call, abi.Bytes(&order), []byte(memo), nil); failed {
		return &Failure{code: string(code)}
	}
	return nil
}

func askFor[T any](call abi.Call, order abi.Order) (value T, found bool) {
	reply, found := guest.Ask(call, order)
	if !found {
		return value, false
	}
	value, err := codec.Decode[T](reply)
	if err != nil {
		panic(err)
	}
	return value, true
}

// askForEach yields the entries of one of the bank's collections.
func askForEach(call abi.Call, from abi.Order) iter.Seq[Holding] {
	return func(yield func(Holding) bool) {
		for at, more := from, true; more; {
			reply, found := guest.Ask(call, at)
			if at = abi.Read[abi.Order](reply); !found || !yield(Holding{at.From, at.Asset, at.Amount}) {
				return
			}
			if at.Asset++; call != abi.NextHolding || at.Asset == 0 {
				at.From, more = addressAfter(at.From)
			}
		}
	}
}

func askForAmounts(call abi.Call, from chain.Address) iter.Seq2[chain.Address, uint64] {
	return func(yield func(chain.Address, uint64) bool) {
		askForEach(call, abi.Order{From: from})(func(h Holding) bool { return yield(h.Account, h.Amount) })
	}
}

func addressAfter(account chain.Address) (_ chain.Address, exists bool) {
	for i := len(account) - 1; i >= 0 && !exists; i-- {
		account[i]++
		exists = account[i] != 0
	}
	return account, exists
}
