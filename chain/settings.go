package chain

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// MaxBlockInterval is the longest that Settings.BlockInterval may be.
const MaxBlockInterval = 10 * Second

// Settings are a network's rules. The provider holds them and passes changes to its consumers.
type Settings struct {
	BlockInterval   Duration `json:"block_interval"`
	MaxValidators   uint64   `json:"max_validators"`
	UnbondingPeriod Duration `json:"unbonding_period"`
	MaturityPeriod  Duration `json:"maturity_period"`
	TrustPeriod     Duration `json:"trust_period"`
	RetireAfter     Duration `json:"retire_after"`
	ClockAllowance  Duration `json:"clock_allowance"`
	LaunchGrace     Duration `json:"launch_grace"`
	DoubleSignSlash Fraction `json:"double_sign_slash"`
	// DowntimeWindow is in blocks.
	DowntimeWindow  uint64   `json:"downtime_window"`
	DowntimeSlash   Fraction `json:"downtime_slash"`
	DowntimeOutcome string   `json:"downtime_outcome" max:"8"`
}

// The values of DowntimeOutcome.
const (
	OutcomeBan  = "ban"
	OutcomeJail = "jail"
)

// DefaultSettings are those of a real network. Only a vote retires a consumer, so no fault alone releases stake.
func DefaultSettings() Settings {
	return Settings{
		BlockInterval: Second, MaxValidators: 150, ClockAllowance: 2 * Second,
		UnbondingPeriod: 21 * Day, MaturityPeriod: 5 * Day, TrustPeriod: Day, RetireAfter: Never,
		LaunchGrace: 7 * Day, DoubleSignSlash: 5 * Percent,
		DowntimeWindow: 86_400, DowntimeSlash: Percent / 100, DowntimeOutcome: OutcomeBan,
	}
}

// DevnetSettings shorten the periods, so that a withdrawal or a halt can be watched.
func DevnetSettings() Settings {
	s := DefaultSettings()
	s.UnbondingPeriod, s.MaturityPeriod, s.TrustPeriod = 2*Minute, 30*Second, Minute
	s.LaunchGrace, s.DowntimeWindow = 0, 1800
	return s
}

// settingNames are in the order of the fields.
var settingNames = func() (names []string) {
	for field := range reflect.TypeFor[Settings]().Fields() {
		names = append(names, field.Tag.Get("json"))
	}
	return names
}()

// Set changes the setting of that name from its text form. Call Check after the last change.
func (s *Settings) Set(name, text string) (err error) {
	index := slices.Index(settingNames, name)
	if index < 0 {
		return fmt.Errorf("there is no setting %q; the settings are %s", name, strings.Join(settingNames, ", "))
	}
	switch target := reflect.ValueOf(s).Elem().Field(index).Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		err = target.UnmarshalText([]byte(text))
	case *string:
		*target = text
	case *uint64:
		if *target, err = strconv.ParseUint(text, 10, 64); err != nil {
			err = fmt.Errorf("%q is not a whole number", text)
		}
	}
	if err != nil {
		return fmt.Errorf("setting %s: %w", name, err)
	}
	return nil
}

// Check refuses settings under which a promise could not hold, and names the one at fault.
func (s *Settings) Check() error {
	for _, rule := range []struct {
		holds   bool
		problem string
	}{
		{s.BlockInterval >= 10*Millisecond && s.BlockInterval <= MaxBlockInterval, "block_interval must be from 10ms to 10s"},
		{s.MaxValidators >= 1 && s.MaxValidators <= MaxValidators, "max_validators must be from 1 to 256"},
		{s.UnbondingPeriod > 0 && s.UnbondingPeriod <= longestSpan, "unbonding_period must be from 1ms to a century"},
		{s.MaturityPeriod > 0, "maturity_period must be above zero"},
		{s.MaturityPeriod <= s.UnbondingPeriod, "maturity_period must not be longer than unbonding_period"},
		{s.TrustPeriod >= 3*s.BlockInterval, "trust_period must be at least three times block_interval"},
		{s.TrustPeriod <= s.UnbondingPeriod, "trust_period must not be longer than unbonding_period"},
		{s.RetireAfter > 0 && s.RetireAfter <= Never, "retire_after must be above zero, or never"},
		{s.ClockAllowance >= 100*Millisecond && s.ClockAllowance <= Minute, "clock_allowance must be from 100ms to 1m"},
		{s.LaunchGrace <= longestSpan, "launch_grace must be at most a century"},
		{s.DoubleSignSlash <= Whole, "double_sign_slash must be at most 100%"},
		{s.DowntimeSlash <= Whole, "downtime_slash must be at most 100%"},
		{s.DowntimeWindow >= 10 && s.DowntimeWindow <= 1<<32, "downtime_window must be from 10 to 4294967296 blocks"},
		{s.DowntimeOutcome == OutcomeBan || s.DowntimeOutcome == OutcomeJail, "downtime_outcome must be ban or jail"},
	} {
		if !rule.holds {
			return fmt.Errorf("setting %s", rule.problem)
		}
	}
	return nil
}

// MaturityBlocks is how many blocks a consumer makes in a maturity period before it acknowledges: the period's worth, and
// at most 600. Counting blocks as well as time keeps an outage from using up the period in which evidence can be recorded.
func (s *Settings) MaturityBlocks(period Duration) uint64 {
	return min(uint64((period+s.BlockInterval-1)/s.BlockInterval), 600)
}

// ShortestRetireAfter is how late Harbor's own pacing can make a healthy consumer's acknowledgement, with room to spare.
func (s *Settings) ShortestRetireAfter() Duration { return s.MaturityPeriod/256 + 10*s.BlockInterval }

// CheckMargins refuses settings under which a healthy consumer would halt or be retired. Networks and blocks with
// such settings exist, so Check lets them pass. A limit counts only if one of its values is not as it was before.
// For a new network, before is the zero Settings.
func (s *Settings) CheckMargins(before *Settings) error {
	paced := s.BlockInterval != before.BlockInterval
	if least := s.ShortestRetireAfter(); s.RetireAfter < least &&
		(paced || s.RetireAfter != before.RetireAfter || s.MaturityPeriod != before.MaturityPeriod) {
		return fmt.Errorf("setting retire_after must be at least %v, which is maturity_period ÷ 256 and 10 blocks, or it retires healthy consumers", least)
	}
	if least := s.ClockAllowance + 3*s.BlockInterval; s.TrustPeriod < least &&
		(paced || s.TrustPeriod != before.TrustPeriod || s.ClockAllowance != before.ClockAllowance) {
		return fmt.Errorf("setting trust_period must be at least %v, which is clock_allowance and 3 blocks, or an allowed clock halts consumers", least)
	}
	return nil
}

// CheckSlack refuses settings that leave no time to recover from an ordinary fault, and all that CheckMargins does.
// It is for the commands that choose settings. Blocks do not run it.
func (s *Settings) CheckSlack(before *Settings) error {
	if err := s.CheckMargins(before); err != nil {
		return err
	}
	// Links and relays take their time after an outage, however short the blocks are.
	if least := s.ShortestRetireAfter() + Minute; s.RetireAfter < least && (s.RetireAfter != before.RetireAfter || s.ShortestRetireAfter() > before.ShortestRetireAfter()) {
		return fmt.Errorf("setting retire_after must be at least %v, or consumers have no time to resume after an outage of the provider", least)
	}
	return s.CheckTrustFor(before)
}

// CheckTrustFor refuses a change after which nodes would stop at the least delay. From GuardedRules on, a block runs it
// when a motion passes, since two motions that are each sound can pass together.
func (s *Settings) CheckTrustFor(before *Settings) error {
	if least := max(5*s.BlockInterval, min(s.UnbondingPeriod/20, Hour)); s.TrustFor() < least && (*before == Settings{} || s.TrustFor() < before.TrustFor() || s.BlockInterval > before.BlockInterval) {
		return fmt.Errorf("with these settings a node must stop if it falls %v behind, and that must be at least %v; "+
			"shorten trust_period, or lengthen unbonding_period", s.TrustFor(), least)
	}
	return nil
}

// Terms are the rules of one ledger alone.
type Terms struct {
	Application string `json:"application" max:"32"`
	// Version is the version of the application's rules that is in force.
	Version uint32 `json:"version"`
	// Fee is what each transaction pays to its block's leader.
	Fee uint64 `json:"fee"`
}

// TrustFor returns how long a checkpoint is good for. The last third of the unbonding period is
// left for evidence against a lying set to arrive. A set that a consumer's header dates may have
// left a trust period before, but stays liable until that header matures.
func (s *Settings) TrustFor() Duration {
	return max(min(s.UnbondingPeriod/3*2, max(s.UnbondingPeriod-s.TrustPeriod, s.MaturityPeriod)), Millisecond)
}
