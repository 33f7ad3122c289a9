package firststate

import (
	"bufio"
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// A Roll gathers more grants than memory holds, in any order, and gives them back as the entries of a state.
// It keeps them in sorted runs in one temporary file, which has no name. The zero value is empty.
type Roll struct {
	mutex sync.Mutex
	file  *os.File
	size  int64
	runs  []*io.SectionReader
	// supply is the sum of all grants.
	supply uint64
}

// A grant in the file is its account, and then its amount in eight bytes.
const (
	accountBytes = len(chain.Address{})
	grantBytes   = accountBytes + 8
)

// Add takes some grants, which it reorders. Several goroutines may call it at once. Each call makes one run, which
// Entries reads through a buffer of its own, so pass many grants at a time.
func (r *Roll) Add(grants []Grant) error {
	slices.SortFunc(grants, func(a, b Grant) int { return bytes.Compare(a.Account[:], b.Account[:]) })
	run, sum := make([]byte, 0, grantBytes*len(grants)), uint64(0)
	for _, grant := range grants {
		if err := grant.check(); err != nil {
			return err
		}
		sum = min(sum+min(grant.Amount, chain.MaxAmount+1), chain.MaxAmount+1)
		run = binary.BigEndian.AppendUint64(append(run, grant.Account[:]...), grant.Amount)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.supply+sum > chain.MaxAmount {
		return fmt.Errorf("the supply would pass its limit of %d", chain.MaxAmount)
	}
	if r.file == nil {
		file, err := disk.Nameless("")
		if err != nil {
			return err
		}
		r.file = file
	}
	if _, err := r.file.WriteAt(run, r.size); err != nil {
		return err
	}
	r.runs = append(r.runs, io.NewSectionReader(r.file, r.size, int64(len(run))))
	r.size, r.supply = r.size+int64(len(run)), r.supply+sum
	return nil
}

// Entries is a largestate.Source of the balances and their supply. Grants to one account add up.
func (r *Roll) Entries(add func(key, value []byte)) error {
	var open cursors
	for _, run := range r.runs {
		if run.Size() > 0 {
			c := &cursor{rest: bufio.NewReaderSize(io.NewSectionReader(run, 0, run.Size()), 64<<10)}
			if err := c.advance(); err != nil {
				return err
			}
			heap.Push(&open, c)
		}
	}
	key, value := []byte(balancePrefix), []byte(nil)
	for len(open) > 0 {
		key = append(key[:len(balancePrefix)], open[0].account()...)
		balance, err := open.take(key[len(balancePrefix):])
		if err != nil {
			return err
		}
		value = binary.AppendUvarint(value[:0], balance)
		add(key, value)
	}
	if r.size > 0 {
		add([]byte(supplyKey), binary.AppendUvarint(nil, r.supply))
	}
	return nil
}

// Close frees the file.
func (r *Roll) Close() {
	// Nothing in it is kept, and there may be none.
	_ = r.file.Close()
}

// A cursor is at the next grant of one run.
type cursor struct {
	grant [grantBytes]byte
	rest  *bufio.Reader
}

func (c *cursor) account() []byte { return c.grant[:accountBytes] }

func (c *cursor) advance() error {
	_, err := io.ReadFull(c.rest, c.grant[:])
	return err
}

// cursors is a heap, with the lowest account on top.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return bytes.Compare(h[i].account(), h[j].account()) < 0 }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

// take adds up the grants to the lowest account, and moves past them.
func (h *cursors) take(account []byte) (sum uint64, _ error) {
	for len(*h) > 0 && bytes.Equal((*h)[0].account(), account) {
		sum += binary.BigEndian.Uint64((*h)[0].grant[accountBytes:])
		switch err := (*h)[0].advance(); {
		case errors.Is(err, io.EOF):
			heap.Pop(h)
		case err != nil:
			return 0, err
		default:
			heap.Fix(h, 0)
		}
	}
	return sum, nil
}
