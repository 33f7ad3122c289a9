package app

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// From version 7 of the rules, another ledger's freeze holds however full this one is, and however many transfers wait
// ahead of it. Yet that ledger may be hostile, so all that its freezes store here is bounded.

// mostFreeBans is how many accounts an issuer can have frozen on another ledger at no charge, though they hold none of its currency there.
const mostFreeBans = 8192

var banBytes = EntrySize(len(BankNamespace+bans.prefix)+4+len(chain.Address{}), 0)

// isFreeBan is true of every ban that stops funds which are on the ledger. A frozen holder keeps its balance, whose
// bytes were paid for or are on a tab, so there can be no more of those bans than balances.
func isFreeBan(bank *Context, b Ban) bool {
	t, _ := tabs.Get(bank, b.Asset)
	return t.FreeBans < mostFreeBans || b.Account == everyone || holdings.Has(bank, holdingKey{b.Account, b.Asset})
}

// setForeign begins or ends a ban of another ledger's. One that is free leaves the state's size as it is.
// A successor may have a tab under earlier rules, and must keep that true until it moves.
func (b Ban) setForeign(bank *Context, isInForce bool) {
	t, _ := tabs.Get(bank.run.books(bank.Moment), b.Asset)
	before := t
	if t.Unlisted > 0 {
		t.Unlisted -= b.dropUnlisted(bank)
	}
	isChanged, isWide := b.set(bank, isInForce), bank.Rules >= chain.WideRules
	switch {
	case isChanged && isInForce && isWide && isFreeBan(bank, b):
		t.FreeBans++
	case isChanged && !isInForce && t.FreeBans > 0:
		t.FreeBans--
	}
	if t != before {
		tabs.Set(bank, b.Asset, t)
	}
	if isWide {
		bank.run.growth -= (int64(t.FreeBans) - int64(before.FreeBans)) * banBytes
	}
}

func sizeOfFreeBans(storedTab []byte) int64 {
	t, _ := codec.Decode[tab](storedTab)
	return int64(t.FreeBans) * banBytes
}

// A freeze for which there is no room goes back to its issuer, which repeats it. Meanwhile it holds by a fingerprint.
// The table has a fixed size. A row that is full keeps every account of its own from a first balance, so none slips through.
const unlistedRows, unlistedPerRow = 4096, 32

type unlistedKey struct {
	Asset chain.Asset
	Row   uint32
}

type unlistedRow struct {
	Fingerprints []uint64 `max:"32"`
}

// unlisted has no empty rows.
var unlisted = NewMap[unlistedKey, unlistedRow]("unlisted")

func (b Ban) fingerprint() (unlistedKey, uint64) {
	sum := sha256.Sum256(b.Account[:])
	return unlistedKey{b.Asset, binary.BigEndian.Uint32(sum[8:]) % unlistedRows}, binary.BigEndian.Uint64(sum[:])
}

func (b Ban) addUnlisted(bank *Context) {
	key, fingerprint := b.fingerprint()
	row, _ := unlisted.Get(bank, key)
	if len(row.Fingerprints) == unlistedPerRow || slices.Contains(row.Fingerprints, fingerprint) {
		return
	}
	unlisted.Set(bank, key, unlistedRow{append(row.Fingerprints, fingerprint)})
	t, _ := tabs.Get(bank, b.Asset)
	t.Unlisted++
	tabs.Set(bank, b.Asset, t)
}

func (b Ban) dropUnlisted(bank *Context) (dropped uint64) {
	key, fingerprint := b.fingerprint()
	row, _ := unlisted.Get(bank, key)
	switch at := slices.Index(row.Fingerprints, fingerprint); {
	case at < 0:
		return 0
	case len(row.Fingerprints) == 1:
		unlisted.Delete(bank, key)
	default:
		unlisted.Set(bank, key, unlistedRow{slices.Delete(row.Fingerprints, at, at+1)})
	}
	return 1
}

// checkUnlisted is checkBans for those freezes.
func (c *Context) checkUnlisted(books *View, m *Movement) error {
	if m.Asset == c.run.currency {
		return nil
	}
	if t, _ := tabs.Get(books, m.Asset); t.Unlisted == 0 {
		return nil
	}
	for _, account := range [...]chain.Address{m.From, m.To} {
		key, fingerprint := Ban{m.Asset, account}.fingerprint()
		row, _ := unlisted.Get(books, key)
		if slices.Contains(row.Fingerprints, fingerprint) {
			return ErrFrozen.Because("the issuer of asset %d has frozen %v", m.Asset, account)
		}
		isCredited := account == m.To && m.Kind != MoveDeparture
		if isCredited && len(row.Fingerprints) == unlistedPerRow && !holdings.Has(books, holdingKey{account, m.Asset}) {
			return ErrStateFull.Because("this ledger has no room for all the freezes of asset %d, so it cannot tell whether %v may hold that", m.Asset, account)
		}
	}
	return nil
}

// A Forewarning is a freeze or a pause that waits in the provider's queue for a ledger. Packets bring it ahead of its turn.
type Forewarning struct {
	Ban
	// Number is that of the transfer which carries it.
	Number uint64
}

// aheadUntil has the Number of each ban that has been begun ahead, until its decree comes.
var aheadUntil = NewMap[Ban, uint64]("ahead-until")

// HeedAhead begins a ban whose decree is still on its way. That decree comes later all the same, as does whatever ends the ban.
func (r *Run) HeedAhead(c *Context, f Forewarning) {
	bank := c.bank()
	if until, _ := aheadUntil.Get(bank, f.Ban); f.Number <= until || f.Number <= highestHad(bank, f.Asset) {
		return
	}
	aheadUntil.Set(bank, f.Ban, f.Number)
	if isFreeBan(bank, f.Ban) {
		f.setForeign(bank, true)
	} else if !bans.Has(bank, f.Ban) {
		f.addUnlisted(bank)
	}
}

// banIn returns the ban that a decree begins or ends, if it is about one.
func banIn(t *chain.Transfer) (ban Ban, isInForce, isAboutBan bool) {
	kind, ban := t.Decree().Kind, Ban{t.Asset, t.To}
	return ban, kind == ban.kind(true), kind == ban.kind(true) || kind == ban.kind(false)
}

// passOvertaken reports whether a later word on a decree's ban has gone ahead of it. That word's own decree ends the record.
func (c *Context) passOvertaken(t *chain.Transfer) (isOvertaken bool) {
	if c.Rules < chain.WideRules || !t.IsDecree(c.Rules) {
		return false
	}
	ban, _, isAboutBan := banIn(t)
	until, found := aheadUntil.Get(c.bank(), ban)
	if isAboutBan && found && t.Number >= until {
		aheadUntil.Delete(c.bank(), ban)
	}
	return isAboutBan && t.Number < until
}

// keepRefusedFreeze is for any transfer that the ledger sends back.
func (c *Context) keepRefusedFreeze(t *chain.Transfer) {
	if c.Rules >= chain.WideRules && t.IsDecree(c.Rules) && t.Decree().Kind == chain.DecreeFreeze {
		Ban{t.Asset, t.To}.addUnlisted(c.bank())
	}
}
