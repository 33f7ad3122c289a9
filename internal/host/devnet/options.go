package devnet

import (
	"fmt"

	"harbor/chain"
)

// The largest network that a plan may describe.
const (
	maxConsumers   = chain.MaxLedgers - 1
	MaxAccounts    = 300_000_000
	MaxDelegations = 1_000_000
	maxStandby     = chain.MaxValidators
)

// Options say what network to make.
type Options struct {
	Validators int `json:"validators"`
	// Standby validators have less stake than any other, and the set has no room for them.
	Standby   int `json:"standby"`
	Consumers int `json:"consumers"`
	// Signers gives each validator a remote signer. StandbyHosts does too, and a second host.
	Signers      bool `json:"signers,omitempty"`
	StandbyHosts bool `json:"standby_hosts,omitempty"`
	// Accounts are funded for a load generator, as AccountsOn says. Delegations come from them.
	Accounts    int `json:"accounts"`
	Delegations int `json:"delegations"`
	// Uneven spreads stake as real networks do: the top 20 of 150 validators hold about 60%.
	Uneven   bool           `json:"uneven"`
	Settings chain.Settings `json:"settings"`
	// BlockGap, unless it is zero, has the first consumers make quick blocks.
	BlockGap chain.Duration `json:"block_gap,omitempty"`
	// PlainConsumers is how many of the last of them keep one block to an interval all the same.
	PlainConsumers int `json:"plain_consumers,omitempty"`
}

// DefaultOptions are those of `harbor devnet up`.
func DefaultOptions() Options {
	return Options{Validators: 4, Consumers: 3, Accounts: 10_000, Settings: chain.DevnetSettings()}
}

// Check refuses options that describe no network, and names the flag at fault.
func (o *Options) Check() error {
	for _, count := range []struct {
		flag               string
		value, least, most int
	}{
		{"validators", o.Validators, 1, chain.MaxValidators},
		{"standby", o.Standby, 0, maxStandby},
		{"consumers", o.Consumers, 0, maxConsumers},
		{"accounts", o.Accounts, 0, MaxAccounts},
		{"delegations", o.Delegations, 0, MaxDelegations},
	} {
		if count.value < count.least || count.value > count.most {
			return fmt.Errorf("--%s must be from %d to %d, not %d", count.flag, count.least, count.most, count.value)
		}
	}
	settings := o.settings()
	return settings.Check()
}

// settings closes the set to the standbys, and makes room in it for more than the usual number.
func (o *Options) settings() chain.Settings {
	settings, usual := o.Settings, chain.DevnetSettings().MaxValidators
	if o.Standby > 0 || settings.MaxValidators == usual && uint64(o.Validators) > usual {
		settings.MaxValidators = uint64(o.Validators)
	}
	return settings
}

// SetStake sets Uneven from the word that --stake takes.
func (o *Options) SetStake(spread string) error {
	if spread != "even" && spread != "uneven" {
		return fmt.Errorf("--stake is even or uneven, not %.40q", spread)
	}
	o.Uneven = spread == "uneven"
	return nil
}

// Operators counts the validators, the standbys included.
func (o *Options) Operators() int { return o.Validators + o.Standby }

// Name returns the name of validator i. The standbys come last.
func Name(i int) string { return fmt.Sprintf("v%d", i) }

// Names returns the name of each validator.
func (o *Options) Names() []string {
	names := make([]string, o.Operators())
	for i := range names {
		names[i] = Name(i)
	}
	return names
}

// The amounts that a devnet starts with.
const (
	// Balance is what each account, user and operator holds on each ledger that funds it.
	Balance = 1_000_000_000
	// EvenStake is what each operator delegates, and the least under Uneven.
	EvenStake    = 1_000_000
	StandbyStake = 500_000
	// DelegationAmount is the size of each of Delegations.
	DelegationAmount = 100
)

// Stake returns what the operator of validator i delegates to it.
func (o *Options) Stake(i int) uint64 {
	switch {
	case i >= o.Validators:
		return StandbyStake
	case !o.Uneven:
		return EvenStake
	}
	// Zipf's law, as 1/(rank+offset) with both in tenths. A small network gets a larger offset, so
	// that from four validators on none holds a third.
	offset := max(15, 240/o.Validators)
	return EvenStake * uint64(10*(o.Validators-1)+offset) / uint64(10*i+offset)
}

// Backed returns the validator that each founding delegation backs. Delegation i is account i's.
// They follow the operators' own stake, so they leave its spread as it is.
func (o *Options) Backed() []int {
	var total uint64
	for v := range o.Operators() {
		total += o.Stake(v)
	}
	backed := make([]int, 0, o.Delegations)
	var running uint64
	for v := range o.Operators() {
		running += o.Stake(v)
		for uint64(len(backed)) < running*uint64(o.Delegations)/total {
			backed = append(backed, v)
		}
	}
	return backed
}

// founders are the first consumers and their applications. Further consumers repeat them.
var founders = []struct{ name, application string }{{"quill", "payments"}, {"tessel", "items"}, {"brightwater", "lending"}}

// Consumer returns the name and the application of founding consumer i, from 0.
func Consumer(i int) (name, application string) {
	founder := founders[i%len(founders)]
	if round := i / len(founders); round > 0 {
		return fmt.Sprintf("%s-%d", founder.name, round+1), founder.application
	}
	return founder.name, founder.application
}
