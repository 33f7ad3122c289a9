// Package ledgers keeps the list of ledgers, and takes each consumer through its life: launching,
// running, retiring, retired.
package ledgers

import (
	"iter"

	"harbor/app"
	"harbor/chain"
)

// The states of a ledger. Each is also the kind of the event that marks its start, whose Subject
// is the ledger's name.
const (
	Launching = "launching"
	Running   = "running"
	Retiring  = "retiring"
	Retired   = "retired"
)

// The other kinds of event. EventLapsed ends a launch that ran out of time or was outbid.
const (
	EventLapsed = "launch_lapsed"
	EventTerms  = "terms"
)

// A Record is one ledger as the provider knows it. The provider has one too. Only a launch that
// lapses is ever deleted.
type Record struct {
	ID    chain.LedgerID
	Name  string
	State string
	Terms chain.Terms
	Bid   Bid
	// Slot and Launched are set once the ledger runs.
	Slot     uint8
	Launched Point
	Inbox    Inbox
	// RetiresAt is set with the state Retiring.
	RetiresAt Point
}

// An Inbox is how far the provider has read a consumer.
type Inbox struct {
	// Height, ProviderHeight and Time are those of the newest header whose outbox is wholly consumed.
	Height         uint64
	ProviderHeight uint64
	Time           chain.Time
	Log            chain.LogEnd
	MaturedThrough uint64
	// Lookups measures the work that its reports caused in provider block LookupsAt.
	Lookups, LookupsAt uint64
}

// A named key sorts the newest ledger of each name first.
type named struct {
	Name       string
	InvertedID chain.LedgerID
}

var (
	records = app.NewMap[chain.LedgerID, Record]("ledger")
	byName  = app.NewMap[named, struct{}]("ledger-name")
	// pending holds the launching consumers, and secured the running and retiring ones.
	pending  = app.NewMap[chain.LedgerID, struct{}]("pending")
	secured  = app.NewMap[chain.LedgerID, struct{}]("secured")
	geneses  = app.NewMap[chain.LedgerID, chain.Genesis]("genesis")
	lastID   = app.NewCell[chain.LedgerID]("ledger-count")
	slotLine = app.NewCell[[]uint8]("free-slots")
)

// Found records the provider itself.
func Found(c *app.Context, terms chain.Terms) {
	r := Record{ID: chain.ProviderID, Name: chain.ProviderName, State: Running, Terms: terms, Launched: Now(&c.View)}
	r.Save(c)
	byName.Set(c, named{r.Name, ^r.ID}, struct{}{})
	var slots []uint8
	for slot := uint8(1); slot < chain.MaxLedgers; slot++ {
		slots = append(slots, slot)
	}
	slotLine.Set(c, slots)
}

// Save stores the record.
func (r *Record) Save(c *app.Context) { records.Set(c, r.ID, *r) }

func (r *Record) enter(c *app.Context, state string) {
	r.State = state
	r.Save(c)
	c.Emit(chain.Event{Kind: state, Subject: r.Name})
}

// IsSecured reports whether the provider's stake answers for the ledger now.
func (r *Record) IsSecured() bool { return r.State == Running || r.State == Retiring }

// Get finds a ledger by its id.
func Get(s app.State, id chain.LedgerID) (*Record, error) {
	r, found := records.Get(s, id)
	if !found {
		return nil, app.ErrNotFound.Because("there is no ledger with id %d", id)
	}
	return &r, nil
}

// Named finds the ledger that a name means: the newest that has launched under it. Anyone may enter a
// launch, so one that waits gets the name only if no ledger has had it.
func Named(s app.State, name string) (*Record, error) {
	for r := range Namesakes(s, name) {
		if r.State != Launching {
			return r, nil
		}
	}
	return Newest(s, name)
}

// Newest is Named, except that a launch that waits under the name comes first.
func Newest(s app.State, name string) (*Record, error) {
	for r := range Namesakes(s, name) {
		return r, nil
	}
	return nil, app.ErrNotFound.Because("there is no ledger named %q", name)
}

// Namesakes yields the ledgers of a name, newest first. Only the first can be launching.
func Namesakes(s app.State, name string) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for key := range byName.Within(s, named{Name: name}, 1) {
			if r, _ := records.Get(s, ^key.InvertedID); !yield(&r) {
				return
			}
		}
	}
}

// From yields every ledger in order of id, starting at first.
func From(s app.State, first chain.LedgerID) iter.Seq2[chain.LedgerID, Record] {
	return records.From(s, first)
}

// Consumers returns the running and retiring consumers in order of id. They hold the horizon.
func Consumers(s app.State) []*Record { return listed(s, secured) }

func listed(s app.State, ids app.Map[chain.LedgerID, struct{}]) (list []*Record) {
	for id := range ids.All(s) {
		r, _ := records.Get(s, id)
		list = append(list, &r)
	}
	return list
}

// Genesis returns the genesis of a consumer that has launched, even one long retired.
func Genesis(v *app.View, id chain.LedgerID) (*chain.Genesis, error) {
	genesis, found := geneses.Get(v, id)
	if !found {
		return nil, app.ErrNotFound.Because("no consumer with id %d has launched", id)
	}
	// The network's id is a hash of the first state, which holds the founding consumers' geneses.
	genesis.Network = v.Network
	return &genesis, nil
}

// ChangeTerms gives the ledger new terms, and returns the notice that tells it so.
func (r *Record) ChangeTerms(c *app.Context, terms chain.Terms) chain.Notice {
	r.Terms = terms
	r.Save(c)
	c.Emit(chain.Event{Kind: EventTerms, Subject: r.Name})
	return chain.Notice{Ledger: r.ID, Kind: chain.NoticeTerms, Terms: &terms}
}
