package transfer

import (
	"math"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/ledger"
)

// A Link is the provider's record of one line of ledgers.
type Link struct {
	// Sent counts the transfers queued for it. The provider still holds those after Confirmed.
	Sent      uint64 `json:"sent"`
	Confirmed uint64 `json:"confirmed"`
	// Received counts those that the provider has taken from it.
	Received uint64 `json:"received"`
	// Abroad is how much of its currency has left it and has not been queued for it again.
	Abroad uint64 `json:"abroad"`
}

type queueKey struct {
	Line  chain.Asset
	After uint64
}

type pair struct{ Line, Other chain.Asset }

var (
	links  = app.NewMap[chain.Asset, Link]("link")
	queues = app.NewMap[queueKey, chain.Transfer]("q")
	// stocks is how much of another line's currency has been queued for a line and has not left it again.
	stocks = app.NewMap[pair, uint64]("stock")
	// taken is the number of the last transfer from each origin that a line has confirmed.
	taken = app.NewMap[pair, uint64]("taken")
	// returning has the refusal of each transfer that is in a queue on its way back.
	returning = app.NewMap[app.TransferID, string]("returning")
)

// IsNews reports whether Route would change anything. The batch may be nil.
func IsNews(v *app.View, batch *Batch) bool {
	if batch == nil {
		return false
	}
	l, _ := links.Get(v, batch.Currency)
	return min(batch.Received, l.Sent) > l.Confirmed || len(batch.Transfers) > 0 && !l.isBlocked(v.Rules) && !mustWait(v, batch.Currency, &batch.Transfers[0])
}

// Route takes a ledger's batch on the provider, and queues each transfer for its destination or its origin.
func Route(c *app.Context, batch *Batch) {
	noteProof(c, batch.Currency)
	noteRules(c, batch)
	h := hub{c: c, confirmed: batch.Confirmed, unheardSince: unheardSince(c, batch.Currency)}
	rejoinConsumer(c, batch)
	if !IsNews(&c.View, batch) {
		return
	}
	from := h.open(batch.Currency)
	h.confirm(from, batch.Received)
	if from.Confirmed > from.stored.Confirmed {
		h.listOverflows(from, batch.Heard)
	}
	for _, t := range batch.Transfers {
		if from.isBlocked(c.Rules) || mustWait(&c.View, from.currency, &t) {
			break
		}
		from.Received++
		if isEarlyReturn(&c.View, from.currency, &t) {
			h.setAside(from, earlyReturn{t, batch.Supply})
		} else if !h.isVoidReturn(from, &t, batch) {
			h.route(from, t, batch.Supply)
		}
	}
	if c.Rules >= chain.GuardedRules && from.currency != chain.ProviderID && from.Received > from.stored.Received {
		own, _ := datings.Get(c, from.currency)
		own.Advance(from.stored.Received, batch.Time, batch.Dating)
		datings.Set(c, from.currency, own)
	}
	h.save()
}

// ServeProvider is the provider's own end: what a relay and two packets do for a consumer.
func ServeProvider(b *ledger.Block) {
	if b.Rules < app.AssetRules {
		return
	}
	inward := limit{count: ledger.MaxArrivals(b.Rules, b.Ledger), bytes: math.MaxInt}
	if b.Rules < chain.FairRules {
		inward.bytes = 176 << 10
	}
	out := routeOwn(b)
	in := readCounts(&b.View, chain.ProviderID, true)
	if b.Rules >= chain.WideRules {
		in.readForewarnings(&b.View, &inward)
	}
	in.readTransfers(&b.View, out.Received, true, inward)
	Accept(b, in)
	Receive(b, false)
}

// routeOwn routes what the provider's own end has sent, and returns that batch.
func routeOwn(b *ledger.Block) *Batch {
	own, _ := links.Get(b, chain.ProviderID)
	outward := limitOf(b.Rules, chain.ProviderID)
	if b.Rules >= chain.FairRules {
		outward = limit{count: app.ExitRoom, bytes: math.MaxInt}
	}
	out := readCounts(&b.View, chain.ProviderID, false)
	out.Heard = b.Height - 1
	out.readTransfers(&b.View, own.Received, false, outward)
	Route(b.Context, out)
	return out
}

// A hub holds the lines that one batch touches, so that each is read and written once.
type hub struct {
	c     *app.Context
	lines []*line
	// These are about the batch's sender, for mayBeRepeat.
	confirmed    uint64
	unheardSince chain.Time
	// issuers is 0 until partOf has counted them.
	issuers int
}

type line struct {
	Link
	stored   Link
	currency chain.Asset
	// state is that of its newest ledger, or empty if there is no such line.
	state string
	// isUnproven means that its newest ledger may still be on the first rules.
	isUnproven bool
	// isWithheld means that its new transfers wait, after a stall.
	isWithheld bool
	// These are nil until they are needed.
	ahead     *forewarnings
	overflows *overflows
}

func (h *hub) open(currency chain.Asset) *line {
	for _, l := range h.lines {
		if l.currency == currency {
			return l
		}
	}
	l := &line{currency: currency}
	heir, err := ledgers.Heir(h.c, currency)
	if err != nil {
		return l
	}
	l.Link, _ = links.Get(h.c, currency)
	l.stored, l.state, l.isUnproven = l.Link, heir.State, unproven.Has(h.c, heir.ID)
	l.isWithheld = h.c.Rules >= chain.GuardedRules && withheldSince.Has(h.c, currency)
	h.lines = append(h.lines, l)
	return l
}

func (h *hub) save() {
	for _, l := range h.lines {
		if l.Link != l.stored {
			links.Set(h.c, l.currency, l.Link)
		}
		h.saveForewarnings(l)
		h.saveOverflows(l)
	}
}

func (h *hub) confirm(l *line, count uint64) {
	maxDropped := 2 * uint64(ledger.MaxArrivals(h.c.Rules, l.currency))
	for end := min(count, l.Sent, l.Confirmed+maxDropped); l.Confirmed < end; l.Confirmed++ {
		key := queueKey{l.currency, l.Confirmed}
		t, isOffered := queues.Get(h.c, key)
		if !isOffered && h.c.Rules >= chain.GuardedRules {
			return
		}
		if t.Refusal != "" {
			returning.Delete(h.c, app.TransferID{Origin: t.Origin, Number: t.Number})
		} else {
			taken.Set(h.c, pair{l.currency, t.Origin}, t.Number)
			h.noteTaken(l, &t)
			h.dropForewarning(l, &t)
		}
		queues.Delete(h.c, key)
	}
}

func (h *hub) route(from *line, t chain.Transfer, supply uint64) {
	if t.IsDecree(h.c.Rules) {
		h.routeDecree(from, t)
		return
	}
	covered := h.withdraw(from, &t, supply)
	if !covered {
		noteOverdraft(h.c, from.currency)
	}
	if t.Refusal != "" {
		// Only a ledger whose code was tampered with sends back what it does not hold, or to nobody.
		if origin := h.open(t.Origin); covered && origin.state != "" {
			h.deposit(origin, &t)
		}
		return
	}
	t.Origin, t.Number = from.currency, from.Received
	to := h.open(ledgers.CurrencyOf(h.c, t.Destination))
	switch refusal := h.takeRefusal(to, t); {
	case !covered:
		// The books never had these funds, so they do not get them back either.
		t.Refusal = app.FailureCode(ErrOverdrawn)
		h.enqueue(from, &t)
	case refusal != "":
		t.Refusal = refusal
		h.deposit(from, &t)
	case to.state != ledgers.Running && !h.mayBeRepeat(from, to) || to == from:
		t.Refusal = app.FailureCode(ErrNoSuchLedger)
		h.deposit(from, &t)
	case to.isUnproven:
		t.Refusal = app.FailureCode(ErrFirstRules)
		h.deposit(from, &t)
	case !h.mayGo(&t, to):
		t.Refusal = app.FailureCode(app.ErrNotAllowedThere)
		h.deposit(from, &t)
	case !h.hasRoom(to, &t):
		t.Refusal = app.FailureCode(ErrQueueFull)
		h.deposit(from, &t)
	default:
		h.deposit(to, &t)
		h.noteQueued(to, &t)
	}
}

// withdraw is the guard: a line sends no more of an asset than it has received, or of its own than its supply.
func (h *hub) withdraw(from *line, t *chain.Transfer, supply uint64) (covered bool) {
	if chain.CheckAmount(t.Amount) != nil {
		return false
	}
	if t.Asset == from.currency {
		if covered = from.Abroad+t.Amount <= min(supply, chain.MaxAmount); covered {
			from.Abroad += t.Amount
		}
		return covered
	}
	key := pair{from.currency, t.Asset}
	switch stock, _ := stocks.Get(h.c, key); {
	case stock < t.Amount:
		return false
	case stock == t.Amount:
		stocks.Delete(h.c, key)
	default:
		stocks.Set(h.c, key, stock-t.Amount)
	}
	return true
}

func (h *hub) deposit(to *line, t *chain.Transfer) {
	if t.Asset == to.currency {
		to.Abroad -= t.Amount
	} else {
		key := pair{to.currency, t.Asset}
		stock, _ := stocks.Get(h.c, key)
		stocks.Set(h.c, key, stock+t.Amount)
	}
	h.enqueue(to, t)
}

func (h *hub) enqueue(to *line, t *chain.Transfer) {
	if key := (queueKey{to.currency, to.Sent}); to.isWithheld {
		withheld.Set(h.c, key, app.Withheld{Transfer: *t, At: h.c.Time})
	} else {
		queues.Set(h.c, key, *t)
	}
	if to.Sent++; t.Refusal != "" {
		returning.Set(h.c, app.TransferID{Origin: t.Origin, Number: t.Number}, t.Refusal)
	}
}

// ErrStaleSuccession refuses a successor whose first state could spend again what its predecessor sent.
var ErrStaleSuccession = app.NewFailure("stale_succession")

var errStateLacksTransfers = ErrStaleSuccession.Because("the state lacks transfers that the provider has acted on; export the ledger again")

// CheckSuccession refuses a claim unless its line's newest ledger is retired, and its first state is no
// older than the newest state of that ledger whose transfers the provider has taken.
func CheckSuccession(s *app.Context, claim chain.Succession) error {
	heir, err := ledgers.Heir(s, claim.Currency)
	switch {
	case err != nil:
		return err
	case heir.State != ledgers.Retired || ledgers.CurrencyOf(s, heir.ID) != claim.Currency:
		return app.ErrNotAllowed.Because("%s is %s, and only a retired ledger can have a successor", heir.Name, heir.State)
	}
	l, _ := links.Get(s, claim.Currency)
	// From version 6 a state may have taken more than was sent, since the provider may have given up a block.
	if claim.Received > l.Sent && s.Rules < chain.GuardedRules {
		return errStateLacksTransfers
	}
	return l.Admits(claim)
}

// Admits refuses a successor that would not go on from where the link stands.
func (l *Link) Admits(claim chain.Succession) error {
	if claim.Sent < l.Received || claim.Received < l.Confirmed {
		return errStateLacksTransfers
	}
	return nil
}
