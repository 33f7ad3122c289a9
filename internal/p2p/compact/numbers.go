package compact

import "harbor/chain"

// Numbers gives every account a number for good, in the order in which the ledger came to know it. The
// state holds addresses, so an account's number stands for its key only once a final block has shown that.
// All nodes must hold the same, which takes every block since the first, or a place in the state.
type Numbers struct {
	addresses []chain.Address
	keys      []chain.PublicKey
	numbers   map[chain.Address]int32
}

// Open numbers an account, unless it has a number, and returns that.
func (n *Numbers) Open(address chain.Address) int {
	if n.numbers == nil {
		n.numbers = map[chain.Address]int32{}
	}
	number := n.numbers[address]
	if number == 0 {
		n.addresses, n.keys = append(n.addresses, address), append(n.keys, chain.PublicKey{})
		number = int32(len(n.addresses))
		n.numbers[address] = number
	}
	return int(number)
}

// Learn takes the sender of a final transaction.
func (n *Numbers) Learn(address chain.Address, key chain.PublicKey) { n.keys[n.Open(address)-1] = key }

// At returns the key or the address of an account.
func (n *Numbers) At(number, size int) []byte {
	switch {
	case number > len(n.addresses):
		return nil
	case size == keyBytes:
		return n.keys[number-1][:]
	default:
		return n.addresses[number-1][:]
	}
}

// Find returns the number of the account with a key or an address, or 0.
func (n *Numbers) Find(value []byte) int {
	if len(value) == addressBytes {
		return int(n.numbers[chain.Address(value)])
	}
	key := chain.PublicKey(value)
	if number := n.numbers[key.Address()]; number > 0 && n.keys[number-1] == key {
		return int(number)
	}
	return 0
}
