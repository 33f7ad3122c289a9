package chain

import (
	"net"
	"strconv"
)

// MaxBasePort is the highest base port that leaves a port for every slot.
const MaxBasePort = 1<<16 - MaxLedgers

// SlotAddress returns where the ledger in a slot listens, given a validator's host and base port.
func SlotAddress(base string, slot uint8) (address string, ok bool) {
	host, digits, err := net.SplitHostPort(base)
	if err != nil {
		return "", false
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return "", false
	}
	return net.JoinHostPort(host, strconv.FormatUint(port+uint64(slot), 10)), true
}
