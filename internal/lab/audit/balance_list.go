package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sort"

	"golang.org/x/sys/unix"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/largestate"
)

var balancePrefix = []byte(app.BankNamespace + "/")

const (
	addressBytes = len(chain.Address{})
	listingBytes = addressBytes + 8
)

// A balanceList has a state's balances other than 0, in order of account. A look-up in a large state's own pages reads
// and hashes a page, which took most of an audit. The list is a mapped file, so it needs no memory that the system cannot take back.
type balanceList struct {
	listings []byte
	// ends has, for each value of an address's first two bytes, how many listings have that or a lower one.
	ends [1 << 16]int
}

// listBalances calls use with a source that has the same entries, and lists the balances that pass.
func listBalances(source largestate.Source, use func(largestate.Source) error) (_ *balanceList, err error) {
	file, err := os.CreateTemp("", "harbor-balances-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	list, count, out := new(balanceList), 0, bufio.NewWriterSize(file, 1<<20)
	err = use(func(add func(key, value []byte)) error {
		return source(func(key, value []byte) {
			add(key, value)
			account, isBalance := bytes.CutPrefix(key, balancePrefix)
			if balance, _ := binary.Uvarint(value); isBalance && balance > 0 {
				// Flush reports a write that failed.
				_, _ = out.Write(binary.BigEndian.AppendUint64(append(out.AvailableBuffer(), account[:addressBytes]...), balance))
				count++
				list.ends[binary.BigEndian.Uint16(account)] = count
			}
		})
	})
	if err := errors.Join(err, out.Flush()); err != nil || count == 0 {
		return list, err
	}
	for i := 1; i < len(list.ends); i++ {
		list.ends[i] = max(list.ends[i], list.ends[i-1])
	}
	if list.listings, err = unix.Mmap(int(file.Fd()), 0, count*listingBytes, unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, err
	}
	runtime.AddCleanup(list, func(mapped []byte) { _ = unix.Munmap(mapped) }, list.listings)
	return list, nil
}

func (l *balanceList) len() int { return len(l.listings) / listingBytes }

func (l *balanceList) at(i int) (chain.Address, uint64) {
	listing := l.listings[i*listingBytes:]
	account, balance := chain.Address(listing), binary.BigEndian.Uint64(listing[addressBytes:])
	runtime.KeepAlive(l)
	return account, balance
}

func (l *balanceList) of(account chain.Address) uint64 {
	first, start := 0, binary.BigEndian.Uint16(account[:])
	if start > 0 {
		first = l.ends[start-1]
	}
	i, isListed := sort.Find(l.ends[start]-first, func(i int) int {
		listed, _ := l.at(first + i)
		return bytes.Compare(account[:], listed[:])
	})
	if !isListed {
		return 0
	}
	_, balance := l.at(first + i)
	return balance
}

func (l *balanceList) all(yield func(chain.Address, uint64) bool) {
	for i := range l.len() {
		if !yield(l.at(i)) {
			return
		}
	}
}
