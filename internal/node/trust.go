package node

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

// errStaleTrust ends a node that a newer checkpoint would let go on.
var errStaleTrust = errors.New("get a newer file from `harbor network export`, and pass it to `harbor network join`")

// A Consent is an operator's word that the whole network has stood still at a block of the provider. To a node
// that looks the same as having been away while its validators left.
type Consent struct {
	// Block is the network's id if there has been no block.
	Block chain.Hash `json:"block"`
	// Time is by this host's clock alone. A consent that the clock has not reached counts for nothing.
	Time chain.Time `json:"time"`
	// Keep, if set, is given the checkpoint that the consent amounts to, by which nodes that lack the block can start.
	Keep func(light.Checkpoint) error `json:"-"`
}

// stopIfUntrusted ends a node that has been cut off for so long that its set may have left. It comes before every
// event, since those who have left can stamp a block as they like, and one such block would renew the trust.
func (n *Node) stopIfUntrusted(now chain.Time) {
	var err error
	switch {
	case n.engine.Err() != nil:
	case n.vouchedAt == n.config.Consent.Time && n.vouchedAt > now:
		err = fmt.Errorf("the consent to resume is dated %v, and the clock has been set back since", n.vouchedAt)
	case n.lapse(now) != nil:
		err = n.renewTrust(now)
	}
	if err != nil {
		n.stop(err)
		n.engine.Stop()
	}
}

// lapse fails if the node's newest reason to trust its validators is too old.
func (n *Node) lapse(now chain.Time) error {
	head, trustFor := n.engine.Head(), n.config.TrustFor
	// A vote may have shortened the periods since the profile was read. Those of a block that is being replayed are outdated.
	if head.Time >= n.vouchedAt {
		trustFor = min(trustFor, head.Settings.TrustFor())
	}
	if n.config.hasExpired(max(n.vouchedAt, head.Time), now, trustFor) {
		return n.config.staleTrust(n.engine.Blocks(), trustFor)
	}
	return nil
}

// renewTrust goes on from the host's newest checkpoint, if a node could start from that. It reads a file under the
// hold on the engine, but only when no block has come for a whole period of trust.
func (n *Node) renewTrust(now chain.Time) error {
	if n.config.Renewed == nil {
		return n.lapse(now)
	}
	renewed := n.config
	if renewed.Checkpoint, renewed.TrustFor = n.config.Renewed(); renewed.Checkpoint == nil || renewed.Checkpoint.Network != n.config.Checkpoint.Network {
		return n.lapse(now)
	}
	vouchedAt, err := renewed.checkTrust(n.engine.Blocks(), now)
	if err != nil {
		return err
	}
	n.vouchedAt, n.config.TrustFor = vouchedAt, renewed.TrustFor
	if err := n.lapse(now); err != nil {
		return err
	}
	// The checkpoint's time vouches for its own set, which need not be the node's.
	n.engine.Trust(renewed.Checkpoint)
	n.config.Log.Info("no block has come for trust_for, so the node goes on from the renewed checkpoint", "provider_height", renewed.Checkpoint.ProviderHeight)
	return nil
}

func (c *Config) hasExpired(vouchedAt, now chain.Time, trustFor chain.Duration) bool {
	return c.Checkpoint != nil && trustFor != 0 && now.Since(vouchedAt) > trustFor
}

// checkTrust refuses to start from what would let validators who have left lead the node. It returns the time of
// the newest reason to believe them liable.
func (c *Config) checkTrust(blocks *blockstore.Store, now chain.Time) (vouchedAt chain.Time, _ error) {
	checkpoint := c.Checkpoint
	if checkpoint == nil {
		return 0, nil
	}
	if err := c.checkHistory(blocks, checkpoint.ProviderHeight, checkpoint.Set.Hash()); err != nil {
		return 0, err
	}
	vouchedAt = checkpoint.Time
	if last, err := blocks.Header(blocks.Last()); err == nil {
		vouchedAt = max(vouchedAt, last.Header.Time)
	}
	if at, found := c.standstill(blocks); found && c.Consent.Block == at.block && c.Consent.Time <= now {
		// Nobody is paid while no block is made, so the block's signers are as liable as when they signed.
		renewed := light.Checkpoint{Network: c.Genesis.Network, ProviderHeight: max(at.height, 1) - 1, Time: c.Consent.Time, Set: at.signers}
		if vouchedAt = max(vouchedAt, renewed.Time); c.Consent.Keep != nil && renewed.Time > checkpoint.Time {
			if err := c.Consent.Keep(renewed); err != nil {
				c.Log.Warn("the consent cannot serve this host's other nodes", "cause", err)
			}
		}
	}
	if c.hasExpired(vouchedAt, now, c.TrustFor) {
		return 0, c.staleTrust(blocks, c.TrustFor)
	}
	return vouchedAt, nil
}

// CheckHistory fails if the node holds the provider's block of a checkpoint, and that names another set. What the
// node has verified must then not replace the checkpoint, nor be served, so the node stops.
func (n *Node) CheckHistory(providerHeight uint64, set chain.Hash) error {
	err := n.config.checkHistory(n.engine.Blocks(), providerHeight, set)
	if err != nil {
		n.stop(err)
	}
	return err
}

func (c *Config) checkHistory(blocks *blockstore.Store, providerHeight uint64, set chain.Hash) error {
	if c.Genesis.Ledger != chain.ProviderID {
		return nil
	}
	if held, err := blocks.Ancestors(providerHeight, 1); err == nil && held[0].NextSigners != set {
		return fmt.Errorf("block %d in %s names other validators than the profile's checkpoint, so the profile is damaged or one is from a false history; "+
			"first run `harbor network join --afresh` with a file that you trust, and only if this remains, empty the data folder of every ledger", providerHeight, c.Dir)
	}
	return nil
}

func (c *Config) staleTrust(blocks *blockstore.Store, trustFor chain.Duration) error {
	stale := fmt.Errorf("the profile's checkpoint and the blocks in %s are over %v old, so their validators may have nothing left to lose; %w",
		c.Dir, trustFor, errStaleTrust)
	at, found := c.standstill(blocks)
	if !found || !c.holdsSeat(at.signers) {
		return fmt.Errorf("%w; after a standstill of the whole network, a validator that has its blocks and has been told to resume can export one", stale)
	}
	// The whole network may have been down that long, and then no newer checkpoint can exist.
	since := fmt.Sprintf("has stood still since about block %d", at.height)
	if at.height == 0 {
		since = "has never made a block"
	}
	return fmt.Errorf("%w; only if the whole network %s, run `harbor validator resume-network %v`", stale, since, at.block)
}

// A standstill is where the provider has stopped, if this node has missed nothing.
type standstill struct {
	block   chain.Hash
	height  uint64
	signers *chain.Set
}

// standstill finds none for a node that has lost its blocks, if its checkpoint shows that there were some.
func (c *Config) standstill(blocks *blockstore.Store) (_ standstill, found bool) {
	if c.Genesis.Ledger != chain.ProviderID {
		return standstill{}, false
	}
	height := blocks.Last()
	if height == 0 {
		return standstill{c.Genesis.Network, 0, c.Checkpoint.Set}, c.Checkpoint.ProviderHeight == 0
	}
	last, err := blocks.Header(height)
	if err != nil {
		return standstill{}, false
	}
	signers, err := blocks.Signers(height)
	return standstill{last.Certificate.Block, height, signers}, err == nil
}

// holdsSeat reports whether a quorum may need this node: it has a key of its newest block's set, or of the checkpoint's.
func (c *Config) holdsSeat(signers *chain.Set) bool {
	// A shared signer's keys are known only to a node that has started.
	if c.Shared != nil {
		_, wasSeated := signers.ByName(c.Validator)
		_, isSeated := c.Checkpoint.Set.ByName(c.Validator)
		return wasSeated || isSeated
	}
	return slices.ContainsFunc(c.keys, func(key chain.PublicKey) bool {
		_, wasSeated := signers.ByKey(key)
		_, isSeated := c.Checkpoint.Set.ByKey(key)
		return wasSeated || isSeated
	})
}
