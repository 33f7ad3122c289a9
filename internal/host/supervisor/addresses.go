package supervisor

import (
	"context"
	"maps"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
)

// shareAddresses tells the consumers' nodes where their validators are now. A halted consumer cannot learn of a
// move by itself, since the update that says so needs a quorum at the old addresses.
func (s *supervisor) shareAddresses(ctx context.Context, c *client.Client) error {
	newest, err := c.Provider().Header(ctx, 0)
	if err != nil {
		return err
	}
	validators, err := staking.Validators(ctx, c.Provider())
	if err != nil {
		return err
	}
	addresses := map[string]string{}
	for _, v := range validators {
		// One that has left may still be in a consumer's set, until the horizon passes its exit.
		if v.InSet || v.LeftSetAt > newest.Header.MaturedThrough {
			addresses[v.Name] = v.Address
		}
	}
	s.addresses.Store(&addresses)
	for _, l := range s.all() {
		s.locate(l, l.state().process)
	}
	return nil
}

// locate passes the addresses to a consumer's node, if it runs and they are news to it.
func (s *supervisor) locate(l *ledger, p *process) {
	if p == nil || l.genesis.Ledger == chain.ProviderID {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if addresses := s.addresses.Load(); addresses != nil && !maps.Equal(*addresses, p.want.Addresses) {
		p.want.Addresses = *addresses
		p.unsent.Ring()
	}
}
