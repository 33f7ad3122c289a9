package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/engine/clockcheck"
	"harbor/internal/engine/recovery"
	"harbor/internal/ledger"
	"harbor/internal/node/server"
)

// judge adds to a status what the ledger holds against the validator's name. The engine knows the
// validator only by its keys, so with the wrong ones it takes the node for a follower.
func (s service) judge(status *server.Status) {
	// The clock comes last, since the other problems end signing whatever it says.
	defer func() {
		if silence := cmp.Or(s.troubleWithSigner(), s.silenceOfSigner(), s.hungDisk()); silence != "" {
			status.Problem, status.Signing = silence, false
		}
		clock := s.judgeClock()
		status.Problem, status.Signing = cmp.Or(status.Problem, s.lackOfSignedBlocks(status), clock.Problem(), status.TooLate), status.Signing && !clock.BreaksVoting()
	}()
	name := s.config.Validator
	if name == "" {
		return
	}
	if _, seated := s.newest.Load().NextSigners.ByName(name); seated {
		status.Validator = name
	}
	// A node that is catching up passes through sets with keys that it has rightly retired.
	head, version, err := s.Pin()
	if err != nil {
		s.judgeAwaited(status, name)
		return
	}
	err = version.Use(func() {
		view := app.NewUnmeteredView(version, s.rules.Role.Namespace(), head.Moment())
		view.Height = head.LastFull().Turn
		status.Window = attendance.WindowOf(view, name)
		if key, needed := neededKey(head, view, name); needed {
			s.judgeKey(status, key, "or, if it is lost for good, run `harbor validator rotate-key --force`")
		}
	})
	if err != nil {
		status.Problem = "this node cannot read its state from its disk, and is stopping"
	}
}

// MayCloseDespite reports whether a node whose status names some problem, or none, can close its ledger.
// Each of these warnings is shown only when no problem of the engine is.
func MayCloseDespite(problem string) bool {
	return problem == "" || strings.HasPrefix(problem, clockcheck.WrongClock) || strings.HasPrefix(problem, engine.TooLate) ||
		strings.Contains(problem, queryRefused)
}

// judgeAwaited is for a node that may be unable to catch up only because no quorum answers without its key.
func (s service) judgeAwaited(status *server.Status, name string) {
	var awaited bool
	var set *chain.Set
	s.with(func(e *engine.Engine) { set, awaited = s.newest.Load().NextSigners, e.Awaits(name) })
	if seat, seated := set.ByName(name); seated && awaited {
		s.judgeKey(status, set.Members()[seat].Key, "since a ledger that has stopped can take up no other")
	}
}

func (s service) judgeKey(status *server.Status, key chain.PublicKey, advice string) {
	// A retired ledger keeps its last keys for ever, and needs none.
	keys, known := s.signersKeys()
	status.WrongKey = known && !s.isRetired() && !slices.Contains(keys, key)
	holder, restart := "this home", "and run `harbor validator restart`"
	if s.config.Shared != nil {
		holder, restart = "the signer", "in the signer's home and restart the signer"
	}
	// A wrong key has no record either, and that must not hide the cause.
	if status.WrongKey && (status.Problem == "" || strings.Contains(status.Problem, recovery.LostRecord)) {
		status.Problem = fmt.Sprintf("WRONG SIGNING KEY: %s has %v for %s, and %s does not, so it cannot sign there; "+
			"restore that key to signing/ %s, %s", s.config.Genesis.Name, key, s.config.Validator, holder, restart, advice)
	}
}

func (n *Node) judgeClock() (verdict clockcheck.Verdict) {
	n.with(func(e *engine.Engine) { verdict = e.JudgeClock() })
	return verdict
}

// neededKey returns the key with which a validator is to sign. Only the provider knows that of one
// which is outside the set, and may be given a seat in any block.
func neededKey(head *ledger.Head, view *app.View, name string) (key chain.PublicKey, needed bool) {
	if seat, seated := head.NextSigners.ByName(name); seated {
		return head.NextSigners.Members()[seat].Key, true
	}
	if head.Domain.Ledger != chain.ProviderID {
		return key, false
	}
	record, err := provider.ValidatorQuery.Answer(view, provider.ValidatorName{Validator: name})
	return record.Key, err == nil && record.Status != provider.StatusBanned && record.Status != provider.StatusLeft
}

// A keyAlarm logs a wrong key or clock at once, and again every logEvery until it is put right.
type keyAlarm struct {
	node     *Node
	loggedAt time.Time
}

func (a *keyAlarm) look() {
	if time.Since(a.loggedAt) < logEvery {
		return
	}
	status := a.node.Service().Status()
	if status.Problem == "" {
		return
	}
	if status.WrongKey {
		a.loggedAt = time.Now()
		a.node.config.Log.Error(status.Problem)
	}
	if clock := a.node.judgeClock(); clock.IsWrong() {
		a.loggedAt = time.Now()
		a.node.config.Log.Error(clock.Problem())
	}
}

// HungDisk begins a problem that may pass by itself.
const HungDisk = "THE DISK HANGS"

func (s service) hungDisk() string {
	if !s.dir.Hangs() {
		return ""
	}
	return HungDisk + ": a write to " + s.config.Dir + " has not returned for seconds, so this node cannot vote; check the disk"
}
