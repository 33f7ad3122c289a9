package app

import (
	"math"

	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// A Reader is ordered, read-only state. What it returns is valid until the next change.
type Reader interface {
	Get(key []byte) (value []byte, found bool)
	// Seek returns the first entry whose key starts with prefix and is not before from.
	Seek(prefix, from []byte) (key, value []byte, found bool)
}

// A Store is state that can change. It copies what it is given.
type Store interface {
	Reader
	// Set and Delete append the value that the key had, if any, to old.
	Set(key, value, old []byte) (previous []byte, existed bool)
	Delete(key, old []byte) (previous []byte, existed bool)
}

// The limits of an application's state, and of the work of one transaction or query.
const (
	MaxKeyBytes   = 192
	MaxValueBytes = 1 << 20
	// TxWork is the budget of a transaction, and QueryWork that of a query or of EveryBlock. A
	// read, a write or an event costs 1, and 1 more for each full 256 bytes.
	TxWork    = 4_000
	QueryWork = 20_000
)

// Namespace is the part of a ledger's state that belongs to its application.
const Namespace = "a/"

// A Moment is the block that is being run, or whose state is being read.
type Moment struct {
	chain.Domain
	// Height counts turns, which come once in each block interval. It is the block's height unless the ledger has had
	// quick blocks. Those share the Height of the full block that follows them.
	Height uint64
	Time   chain.Time
	// Version is the version of the application's rules that is in force. It is 0 in a query.
	Version uint32
	// Rules is the version of Harbor's own rules that is in force, in a query too.
	Rules uint32
}

// A View reads one namespace of the state, and every balance.
type View struct {
	Moment
	reader    Reader
	namespace string
	meter     *meter
	// scratch holds keys while they are looked up, which saves an allocation for each.
	scratch []byte
	// uses is nil except in tests.
	uses *CollectionUses
	// tape is nil except in a block's transaction, where the application is a module.
	tape Tape
}

// A meter is the work that is left. It remembers an overrun, since a handler can recover the panic.
type meter struct {
	left    uint64
	overrun bool
	// read is the bytes that have been paid for as reads, and not yet been set against a value that a write removes.
	read int
}

var errOverrun = ErrTooMuchWork.Because("it reads or writes more state than one call may")

// NewView is for programs that run applications. Its budget is QueryWork. If moment names no Rules,
// it reads them from the state.
func NewView(reader Reader, namespace string, moment Moment) *View {
	return newView(reader, namespace, moment, QueryWork)
}

// NewUnmeteredView is NewView for a ledger's own rules, which bound their work themselves.
func NewUnmeteredView(reader Reader, namespace string, moment Moment) *View {
	return newView(reader, namespace, moment, math.MaxUint64)
}

func newView(reader Reader, namespace string, moment Moment, budget uint64) *View {
	if moment.Rules == 0 && reader != nil {
		moment.Rules = RulesOf(reader)
	}
	return &View{Moment: moment, reader: reader, namespace: namespace, meter: &meter{left: budget}}
}

// State is a View or a Context.
type State interface{ view() *View }

func (v *View) view() *View { return v }

const bytesPerWork = 256

func (v *View) spend(size int) { v.charge(uint64(1 + size/bytesPerWork)) }

func (v *View) spendOnRead(size int) {
	v.spend(size)
	v.meter.read += size
}

// Spend charges for work that the state does not show, at about 1 for each microsecond of
// computing, so that a block of such operations is as quick as any other.
func (v *View) Spend(cost uint64) {
	if guest.IsInside {
		guest.Ask(abi.Spend, abi.Order{Amount: cost})
		return
	}
	v.charge(cost)
}

func (v *View) charge(cost uint64) {
	if v.meter.left < cost {
		*v.meter = meter{overrun: true}
		panic(errOverrun)
	}
	v.meter.left -= cost
}

func (v *View) get(key []byte) ([]byte, bool) {
	v.scratch = key[:0]
	value, found := v.reader.Get(key)
	v.spendOnRead(len(value))
	return value, found
}
