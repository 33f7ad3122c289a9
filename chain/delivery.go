package chain

import (
	"crypto/sha256"
	"errors"
)

// A LogEnd commits to the whole of an append-only, hash-chained log. The zero value is an empty log.
type LogEnd struct {
	Length uint64 `json:"length"`
	Hash   Hash   `json:"hash"`
}

// Append returns the end of the log after one more entry, given as its bytes.
func (e LogEnd) Append(entry []byte) LogEnd {
	link := struct {
		Previous LogEnd
		Entry    Hash
	}{e, sha256.Sum256(entry)}
	return LogEnd{Length: e.Length + 1, Hash: hashOf("log", &link)}
}

// An Update is one entry of the provider's update log, which all consumers share. A provider block
// appends at most one, however much it changed.
type Update struct {
	// Previous is the log before this entry, whose sequence number is Previous.Length+1.
	Previous LogEnd `json:"previous"`
	// Height and Time are those of the provider block that appended the update.
	Height uint64 `json:"height"`
	Time   Time   `json:"time"`
	// Records are whole members that joined, or changed in more than power.
	Records []Validator `json:"records" max:"256"`
	// Powers are the new absolute powers of other members. Zero removes one.
	Powers []Power `json:"powers" max:"256"`
	// Settings, if present, replace the network's.
	Settings *Settings `json:"settings,omitempty"`
	Notices  []Notice  `json:"notices" max:"128"`
}

// A Power is a validator's new absolute power.
type Power struct {
	Name  string `json:"name" max:"32"`
	Power uint64 `json:"power"`
}

// A NoticeKind says what a notice tells a consumer.
type NoticeKind uint8

// The kinds of notice.
const (
	NoticeLaunched NoticeKind = iota + 1
	NoticeRetiring
	NoticeRetired
	// NoticeTerms carries a consumer's new Terms.
	NoticeTerms
	// NoticeStateTerms carries its new StateTerms; see StateNotice.
	NoticeStateTerms
	// NoticeReturns is for every consumer; see Update.TellReturns.
	NoticeReturns
	// NoticeBlockGap carries a consumer's new block gap; see GapNotice.
	NoticeBlockGap
	// NoticeModule carries the hash of a consumer's new module; see ModuleNotice.
	NoticeModule
)

// A Notice is news for one consumer, which it cannot skip because it is in the log.
type Notice struct {
	Ledger LedgerID   `json:"ledger_id"`
	Kind   NoticeKind `json:"kind"`
	Terms  *Terms     `json:"terms,omitempty"`
}

// A Report is one entry of a consumer's outbox. Exactly one of its fields is set.
type Report struct {
	DoubleSign *Evidence `json:"double_sign,omitempty"`
	Downtime   *Downtime `json:"downtime,omitempty"`
	Onset      *Onset    `json:"onset,omitempty" codec:"added"`
}

// An Onset says where the outage began whose Downtime comes just before it, from version 4 of the rules. It is an entry
// of its own because a provider on older rules drops any that it cannot decode.
type Onset struct {
	Window Downtime `json:"window"`
	// ProviderHeight is the P of the outage's first block.
	ProviderHeight uint64 `json:"provider_height"`
}

// A Downtime says that a validator, in the set for a whole window, attended under 5% of it.
type Downtime struct {
	Validator string `json:"validator" max:"32"`
	// FirstProviderHeight and FirstTime are the P and the time of the window's first block.
	FirstProviderHeight uint64 `json:"first_provider_height"`
	FirstTime           Time   `json:"first_time"`
	// Height and ProviderHeight are the height and the P of the window's last block.
	Height         uint64 `json:"height"`
	ProviderHeight uint64 `json:"provider_height"`
}

// Evidence proves that a validator signed two conflicting votes.
type Evidence struct {
	Ledger LedgerID `json:"ledger_id"`
	First  Vote     `json:"first"`
	Second Vote     `json:"second"`
	// Anchor is the certified header of the votes' height or of the one before, which fixes the
	// set and its P. It may be absent at height 1, where the genesis does that.
	Anchor *CertifiedHeader `json:"anchor,omitempty"`
}

// The limits of a packet. A longer backlog goes in several.
const (
	MaxPacketEntries = 4096
	MaxPacketBytes   = 512 << 10
)

// A Packet carries one ledger's log to another: updates from the provider to a consumer, or a
// consumer's outbox, and with it its acknowledgement, to the provider. With no entries it is a
// heartbeat.
type Packet struct {
	CertifiedHeader
	// After is the log before Entries. The entries lead from there to the header's Log.
	After LogEnd `json:"after"`
	// Entries are encoded Updates or Reports.
	Entries []Bytes `json:"entries" max:"4096"`
}

// A Delivery is what relays bring into a block. It proves itself, so it has no sender and pays no
// fee. Exactly one of its fields is set, except in the mark that a leader adds: see MovesRules.
type Delivery struct {
	Packet   *Packet   `json:"packet,omitempty"`
	Evidence *Evidence `json:"evidence,omitempty"`
}

// Check refuses a delivery that no relay may bring.
func (d *Delivery) Check() error {
	if (d.Packet == nil) == (d.Evidence == nil) {
		return errors.New("a delivery is either a packet or evidence")
	}
	if d.IsNonceMark() {
		return errors.New("only a leader adds a mark of nonces")
	}
	return nil
}
