package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/light"
)

// A Profile is what a client knows of a network. It is meant to be kept as JSON between runs.
type Profile struct {
	Network    chain.Hash       `json:"network"`
	Checkpoint light.Checkpoint `json:"checkpoint"`
	// TrustFor is how old the checkpoint may be. It should be well under the unbonding period, past
	// which its validators have nothing left to lose. Zero is for ever, which suits only a devnet.
	TrustFor chain.Duration `json:"trust_for"`
	// Providers are API URLs of the provider's nodes. A consumer is at each one's port plus its slot.
	Providers []string `json:"providers"`
	// Published is what the validators published when the profile last looked. See Follow.
	Published []string `json:"published,omitempty"`
	// LookDue means that the checkpoint has shown signs of a move since that look.
	LookDue bool `json:"look_due,omitempty"`
	// LookedAt is when a Client last looked, or first ran, so that short runs add up to the time between looks.
	// A home's commands neither heed nor write it, since they look for themselves.
	LookedAt chain.Time `json:"looked_at,omitzero"`
	// LookedHeight is the provider's height at the last look, by whichever program, or zero if that is not known.
	LookedHeight uint64 `json:"looked_height,omitempty"`
	// Origin is random, and new whenever a join begins a home's profile afresh. Only a home's commands heed it.
	Origin string `json:"origin,omitempty"`
	// RestoredAt is when a supervisor wrote the profile back, if one has since the last join.
	RestoredAt chain.Time `json:"restored_at,omitzero"`
	// URLs, by ledger name, replace that rule for a consumer.
	URLs map[string][]string `json:"urls,omitempty"`
	// Ledgers, by name, is what the client has learned and proven.
	Ledgers map[string]Known `json:"ledgers,omitempty"`
	// Former, by id, are the ledgers whose names have passed to later ones. Their receipts still bear those names.
	Former map[chain.LedgerID]Former `json:"former_ledgers,omitempty"`
	// ProvenBlocks are the hashes of receipts' blocks that took nodes to prove, since their validators have been
	// replaced. With them those receipts verify offline. The newest proof is last.
	ProvenBlocks []chain.Hash `json:"proven_blocks,omitempty"`
}

// mostProvenBlocks keeps that list under 80 KB of JSON.
const mostProvenBlocks = 1024

// Known is what a profile remembers of one ledger.
type Known struct {
	ID   chain.LedgerID `json:"id"`
	Slot uint8          `json:"slot"`
	// Height is the highest seen, and Time that of its block. No later answer is older. A height
	// without a time counts for nothing: release 0.1.0 wrote those, and could be given a false one.
	Height uint64     `json:"height"`
	Time   chain.Time `json:"time,omitzero"`
	// Ended means that Height is the ledger's last block that counts, and that a later one which was seen is undone.
	Ended bool `json:"ended,omitempty"`
	// Currency is the ledger's own asset, or zero if the profile has not learned it.
	Currency chain.Asset `json:"currency,omitempty"`
	// Application is the name of the ledger's application, or empty if the profile has not learned it.
	Application string `json:"application,omitempty"`
}

// Former is what a profile remembers of a ledger whose name has passed on.
type Former struct {
	Name string `json:"name"`
	Slot uint8  `json:"slot"`
}

// Check refuses a profile that a client could not start from.
func (p *Profile) Check() error {
	switch {
	case p.Checkpoint.Set == nil:
		return errors.New("the profile has no checkpoint")
	case p.Checkpoint.Network != p.Network:
		return errors.New("the profile's checkpoint belongs to another network")
	}
	for _, text := range slices.Concat(append(slices.Collect(maps.Values(p.URLs)), p.Providers)...) {
		if _, err := api.ParseURL(text); err != nil {
			return fmt.Errorf("in the profile, %w", err)
		}
	}
	return nil
}

// TooOld reports whether the checkpoint has outlived TrustFor.
func (p *Profile) TooOld() bool {
	return p.TrustFor != 0 && chain.TimeOf(time.Now()).Since(p.Checkpoint.Time) > p.TrustFor
}

// Merge adds what another client has learned of the same network, so that programs that share a
// stored profile never move it back. If the other has looked for moves later, it follows those.
func (p *Profile) Merge(other Profile) {
	p.MergeProven(other)
	if other.Network != p.Network || len(p.Published) == 0 || len(other.Published) == 0 {
		return
	}
	// Heights order the looks, since LookedAt may be that of a first run, with URLs of any age.
	isLater := other.LookedHeight > p.LookedHeight
	if isLater {
		p.Follow(other.Published)
		p.LookedHeight = other.LookedHeight
	}
	isRepeat := other.LookedHeight != 0 && other.LookedHeight == p.LookedHeight && other.LookedAt > p.LookedAt
	// A look in the future is from before the clock was set back.
	if isLater || isRepeat || p.LookedAt == 0 || p.LookedAt > chain.TimeOf(time.Now()) {
		p.LookedAt = other.LookedAt
	}
}

// MergeProven is Merge without the URLs, for a stored profile whose keeper looks for moves itself.
func (p *Profile) MergeProven(other Profile) {
	if other.Network != p.Network {
		return
	}
	p.Checkpoint = p.Checkpoint.Merge(other.Checkpoint)
	for name, known := range other.Ledgers {
		p.learn(name, known)
	}
	for id, former := range other.Former {
		p.learnFormer(id, former)
	}
	p.learnBlocks(other.ProvenBlocks...)
}

// learnBlocks adds proven blocks in place of those that were proven longest ago, and reports any change.
func (p *Profile) learnBlocks(hashes ...chain.Hash) bool {
	news := slices.DeleteFunc(slices.Clone(hashes), func(hash chain.Hash) bool { return slices.Contains(p.ProvenBlocks, hash) })
	if len(news) == 0 {
		return false
	}
	// Clones share the old list.
	all := slices.Concat(p.ProvenBlocks, news)
	p.ProvenBlocks = all[max(len(all)-mostProvenBlocks, 0):]
	return true
}

// Follow takes the URLs that the validators publish now. Providers gains and loses only what has
// changed since the last look, so whatever the user added or removed by hand stays that way.
func (p *Profile) Follow(published []string) {
	withdrawn := func(url string) bool { return slices.Contains(p.Published, url) && !slices.Contains(published, url) }
	providers := slices.DeleteFunc(slices.Clone(p.Providers), withdrawn)
	for _, url := range published {
		// One validator's malformed address must not spoil every profile.
		if _, err := api.ParseURL(url); err == nil && !slices.Contains(p.Published, url) && !slices.Contains(providers, url) {
			providers = append(providers, url)
		}
	}
	if len(providers) > 0 {
		p.Providers, p.Published = providers, published
	}
}

// learn gives a name to its newest ledger, which has the highest id, and reports any change.
func (p *Profile) learn(name string, news Known) bool {
	old, had := p.Ledgers[name]
	switch {
	case had && news.ID < old.ID:
		return p.learnFormer(news.ID, Former{name, news.Slot})
	case had && news.ID > old.ID:
		p.learnFormer(old.ID, Former{name, old.Slot})
	}
	if had && news.ID == old.ID {
		merged := old
		if news.Ended || !old.Ended && cmp.Or(cmp.Compare(news.Time, old.Time), cmp.Compare(news.Height, old.Height)) > 0 {
			merged = news
		}
		merged.Currency, merged.Application = cmp.Or(old.Currency, news.Currency), cmp.Or(old.Application, news.Application)
		if news = merged; news == old {
			return false
		}
	}
	if p.Ledgers == nil {
		p.Ledgers = map[string]Known{}
	}
	p.Ledgers[name] = news
	return true
}

func (p *Profile) learnFormer(id chain.LedgerID, former Former) bool {
	if p.Former[id] == former {
		return false
	}
	if p.Former == nil {
		p.Former = map[chain.LedgerID]Former{}
	}
	p.Former[id] = former
	return true
}

func (p *Profile) clone() Profile {
	clone := *p
	clone.Ledgers, clone.Former = maps.Clone(p.Ledgers), maps.Clone(p.Former)
	return clone
}

// urlsOf returns where a ledger's nodes are. The profile has passed Check.
func (p *Profile) urlsOf(name string, slot uint8) []string {
	if urls := p.URLs[name]; len(urls) > 0 {
		return urls
	}
	if slot == 0 {
		return p.Providers
	}
	var urls []string
	for _, text := range p.Providers {
		base, _ := api.ParseURL(text)
		if address, ok := chain.SlotAddress(base.Host, slot); ok {
			base.Host = address
			urls = append(urls, base.String())
		}
	}
	return urls
}
