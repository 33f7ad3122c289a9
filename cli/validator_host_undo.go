package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/signerhost"
)

// readers say how far other ledgers have read one, by their names. Those in unknown could not be asked.
type readers struct {
	heights map[string]uint64
	unknown []string
}

// readersOf comes before a command gives up blocks, since another ledger may have acted on them.
func (p *program) readersOf(ctx context.Context, r *records, genesis *chain.Genesis) (readers, error) {
	c, err := p.Connect()
	if err != nil {
		return readers{}, err
	}
	found := readers{heights: map[string]uint64{}}
	others := []*client.Ledger{c.Open(chain.ProviderName, chain.ProviderID, 0)}
	if genesis.Ledger == chain.ProviderID {
		known, err := r.known()
		if err != nil {
			return readers{}, err
		}
		var isListed bool
		if others, isListed = consumersOf(ctx, c, known, r.answersFor(known)); !isListed {
			found.unknown = append(found.unknown, "any consumer that this home has not met")
		}
	}
	for _, other := range others {
		if height, err := heightReadBy(ctx, c, other, genesis.Ledger); err != nil {
			found.unknown = append(found.unknown, other.Name())
		} else {
			found.heights[other.Name()] = max(found.heights[other.Name()], height)
		}
	}
	return found, ctx.Err()
}

// answersFor names the home's validator if known has every ledger that it has signed on. Its node then need not run.
func (r *records) answersFor(known []*chain.Genesis) []string {
	recorded, err := signerhost.Recorded(r.Home)
	isUnknown := func(record *chain.Genesis) bool {
		return !slices.ContainsFunc(known, func(genesis *chain.Genesis) bool { return genesis.Ledger == record.Ledger })
	}
	if err != nil || r.validator == "" || slices.ContainsFunc(recorded, isUnknown) {
		return nil
	}
	return []string{r.validator}
}

// consumersOf returns those that may be running. A home may lack some, and so may a provider that has lost blocks, so both count.
func consumersOf(ctx context.Context, c *client.Client, known []*chain.Genesis, answered []string) (consumers []*client.Ledger, isListed bool) {
	// Only the newest ledger in a slot can be running.
	newest := map[uint8]*chain.Genesis{}
	for _, genesis := range known {
		if genesis.Ledger != chain.ProviderID {
			newest[genesis.Slot] = genesis
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(newest)) {
		consumers = append(consumers, c.Open(newest[slot].Name, newest[slot].Ledger, slot))
	}
	claimed, err := c.ClaimedConsumers(ctx, answered...)
	for _, other := range claimed {
		if !slices.ContainsFunc(known, func(genesis *chain.Genesis) bool { return genesis.Ledger == other.Domain().Ledger }) {
			consumers = append(consumers, other)
		}
	}
	return consumers, err == nil
}

func heightReadBy(ctx context.Context, c *client.Client, reader *client.Ledger, read chain.LedgerID) (uint64, error) {
	// Nothing can be proven while the provider waits, if only for its stopped signer. A node that overstates only makes the command refuse.
	height, err := reader.HeightRead(ctx, read)
	if err != nil && reader.Domain().Ledger == chain.ProviderID {
		// Its nodes may have done with that consumer.
		record, err := c.Record(ctx, read)
		return record.ReportedHeight, err
	}
	return height, err
}

// newestServed is the height of the newest block that any node can prove.
func (p *program) newestServed(ctx context.Context, genesis *chain.Genesis) (uint64, error) {
	c, err := p.Connect()
	if err != nil {
		return 0, err
	}
	newest, err := c.Open(genesis.Name, genesis.Ledger, genesis.Slot).Newest(ctx)
	if err != nil {
		return 0, err
	}
	return newest.Header.Height, nil
}

// beyond names those who have read a later block than the last one that is kept.
func (r readers) beyond(kept uint64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.heights)), func(name string) bool { return r.heights[name] <= kept })
}

// checkUnread refuses to give up the blocks after kept if another ledger has read one, and says what that would cost.
func (r readers) checkUnread(genesis *chain.Genesis, kept uint64) error {
	ahead := r.beyond(kept)
	if len(ahead) == 0 {
		return nil
	}
	price := "funds that those blocks sent to another ledger would exist twice, and transfers and freezes that they received would be gone"
	if genesis.Ledger == chain.ProviderID {
		price += "; a consumer that has applied a change of stake from them would halt for good, and have to be retired and taken over"
	}
	return fmt.Errorf("this would give up the blocks of %s after %d, and %s has already read further: %s. Look again for a node or backup that holds them, or pass --force to accept that loss",
		genesis.Name, kept, strings.Join(ahead, " and "), price)
}

func (r readers) doubt(genesis *chain.Genesis) string {
	return fmt.Sprintf("%s cannot be asked, and may have acted on blocks of %s that this gives up", strings.Join(r.unknown, " and "), genesis.Name)
}

// checkAbandon lets a validator give up a block that nobody has read, or that the ledger has already replaced.
func (p *program) checkAbandon(ctx context.Context, r *records, genesis *chain.Genesis, height uint64) error {
	read, err := p.readersOf(ctx, r, genesis)
	if err != nil || len(read.unknown)+len(read.beyond(height-1)) == 0 {
		return err
	}
	served, _ := p.newestServed(ctx, genesis) // A ledger that waits may prove no block.
	kept := max(height-1, served)
	if err := read.checkUnread(genesis, kept); err != nil || kept >= height {
		return err
	}
	return fmt.Errorf("%s; bring its nodes back, or pass --force", read.doubt(genesis))
}

// checkForget lets a validator forget a ledger if it holds every block that the others have read.
func (p *program) checkForget(ctx context.Context, r *records, genesis *chain.Genesis) error {
	read, err := p.readersOf(ctx, r, genesis)
	if err == nil && len(read.unknown) > 0 {
		return fmt.Errorf("%s; try again once this validator and the others have started and run their blocks, or pass --force", read.doubt(genesis))
	}
	if err != nil || len(read.beyond(0)) == 0 {
		return err
	}
	kept, err := r.newest(ctx, genesis)
	if err != nil {
		return fmt.Errorf("the newest block of %s here cannot be told (%w); try again, or pass --force", genesis.Name, err)
	}
	return read.checkUnread(genesis, kept)
}
