package light

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// ErrGap means that a packet starts past its reader's place in the log, so it would skip entries.
var ErrGap = errors.New("the packet leaves out entries that have not been applied")

// Unread checks that a packet's entries lead to the end of the log in its header, by way of read,
// and returns those that follow read. Whether the header is genuine is a separate check.
func Unread(packet *chain.Packet, read chain.LogEnd) ([]chain.Bytes, error) {
	size := 0
	for _, entry := range packet.Entries {
		size += len(entry)
	}
	switch {
	case len(packet.Entries) > chain.MaxPacketEntries || size > chain.MaxPacketBytes:
		return nil, fmt.Errorf("the packet has %d entries of %d bytes, over the limit of %d or %d",
			len(packet.Entries), size, chain.MaxPacketEntries, chain.MaxPacketBytes)
	case packet.After.Length > read.Length:
		return nil, fmt.Errorf("%w: it follows entry %d, not %d", ErrGap, packet.After.Length, read.Length)
	case read.Length-packet.After.Length > uint64(len(packet.Entries)):
		return nil, fmt.Errorf("the packet ends before entry %d, which is already applied", read.Length)
	}
	repeated := read.Length - packet.After.Length
	unread := packet.Entries[repeated:]
	if extend(packet.After, packet.Entries[:repeated]) != read {
		return nil, errors.New("the packet does not continue the entries already applied")
	}
	if extend(read, unread) != packet.Header.Log {
		return nil, errors.New("the packet's entries are not those that its header commits to")
	}
	return unread, nil
}

func extend(end chain.LogEnd, entries []chain.Bytes) chain.LogEnd {
	for _, entry := range entries {
		end = end.Append(entry)
	}
	return end
}
