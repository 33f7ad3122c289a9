package state

import "sync"

// A lender shares out an arena's free places among the arenas of several threads. Each loan also renews the
// borrower's list of pages, which may have grown.
type lender struct {
	mutex sync.Mutex
	from  *arena
}

// leavesPerLoan is small, since leaves come in many sizes.
const leavesPerLoan = 64

// borrowFrom comes before any thread starts. Until giveBack, the arena may place nodes and must free none.
func (a *arena) borrowFrom(l *lender) { a.pages, a.now, a.lender = l.from.pages, l.from.now, l }

// giveBack comes after all threads have ended.
func (a *arena) giveBack() {
	from := a.lender.from
	from.freeBranches, a.freeBranches = append(from.freeBranches, a.freeBranches...), a.freeBranches[:0]
	for units, unused := range a.freeLeaves {
		from.usedUnits -= units * len(unused)
		from.freeLeaves[units], a.freeLeaves[units] = append(from.freeLeaves[units], unused...), unused[:0]
	}
	// A list of pages that stayed would keep large values alive.
	a.pages, a.lender, a.usedUnits = pages{}, nil, 0
}

func (l *lender) lend(borrower *arena, take func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	take()
	borrower.pages = l.from.pages
}

func (l *lender) lendBranches(borrower *arena) {
	l.lend(borrower, func() {
		for range pageBranches {
			borrower.freeBranches = append(borrower.freeBranches, l.from.placeBranch())
		}
	})
}

func (l *lender) lendLeaves(borrower *arena, units ref) {
	l.lend(borrower, func() {
		for range leavesPerLoan {
			borrower.freeLeaves[units] = append(borrower.freeLeaves[units], l.from.placeUnits(units))
		}
	})
}

func (l *lender) newLargeLeaf(borrower *arena, key []byte, value blob) (node ref) {
	l.lend(borrower, func() { node = l.from.newLargeLeaf(key, value) })
	return node
}
