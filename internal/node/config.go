package node

import (
	"context"
	"fmt"
	"log/slog"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine/flow"
	"harbor/internal/ledger"
	"harbor/internal/sandbox/shelf"
	"harbor/light"
)

// Config is what a node needs to start.
type Config struct {
	// Dir holds only what the node can get back from its peers.
	Dir     string
	Genesis *chain.Genesis
	// FirstState is the path of a snapshot file. It is read only while Dir holds no later snapshot.
	FirstState string
	// Application is the native one. It is nil on the provider, and on a ledger that was launched from a module.
	Application *app.Application
	// LoadModule gets each module that the ledger comes to. Modules is the folder from which the API serves them.
	LoadModule func(context.Context, chain.Hash) (*app.Application, error)
	Modules    shelf.Shelf
	// OwnModules has those that a confined node has fetched, since it cannot write to Modules.
	OwnModules shelf.Shelf
	// Validator is the name that the node is judged by, whatever its keys. A follower has none.
	Validator string
	// OpenSigner is nil for a follower. It is called before Dir is opened, and the node closes what it returns.
	// isRetired is for a signer in the node's own process, which has nobody else to ask.
	OpenSigner func(isRetired func() bool) (Signer, error)
	// Shared takes the place of OpenSigner. The node then stops with shift.ErrOver at each change of shift: see Succeed.
	Shared SharedSigner
	// PeerListen is empty for outbound links only, and APIListen for no API.
	PeerListen, APIListen string
	Seeds                 []string
	Checkpoint            *light.Checkpoint
	// TrustFor is how long the checkpoint, or a block on the disk, is good for. Zero is for ever.
	TrustFor chain.Duration
	// Consent, if it names the newest block on the disk, is as good as a block of its time.
	Consent Consent
	// Liable, on a consumer, asks the provider about a set that the checkpoint does not cover.
	Liable light.Liable
	// Tip, on a consumer, gives the newest header that the provider is proven to have read of it.
	Tip func() light.Link
	// Renewed, if set, gives the newest Checkpoint and TrustFor that the host has. The checkpoint is nil if it has none.
	Renewed func() (*light.Checkpoint, chain.Duration)
	// Retired is set if the ledger is already known to have ended.
	Retired *Retirement
	// End, if set, gives the provider's record of the ledger's last block, or nil. It is for a node without a supervisor.
	End func() *provider.End
	// LastState, if set, is the path of the state at Retired's end. The node starts from it, and needs no Application.
	LastState string
	// KeepBlocks is how many blocks to keep at least, or 0 to keep all.
	KeepBlocks uint64
	// Index keeps an index of accounts, so that finding one's history takes no pass over the whole log. It is off by
	// default, since the node must then keep every block. Turn it on for a follower that serves statements.
	// See journal/account-history.md.
	Index bool
	// HostRules is as in engine.Config.
	HostRules uint32
	// FirstStates is the folder from which a provider node serves new ledgers' first states.
	FirstStates string
	// Machine, if set, takes how many cores the ledger uses, and returns what else uses its machine.
	Machine func(used float64) flow.Machine
	// OnSaved, if set, is shown each block that the node saves or replays, one at a time. It must not wait.
	OnSaved func(*chain.Header)
	Blocked []chain.PublicKey
	Log     *slog.Logger

	// keys are the signer's: two around a rotation.
	keys []chain.PublicKey
}

// RulesFor returns the rules of the provider, or of a consumer that runs application.
func RulesFor(genesis *chain.Genesis, application *app.Application) (ledger.Rules, error) {
	if genesis.Ledger == chain.ProviderID {
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, provider.Application.Check()
	}
	if genesis.Module != (chain.Hash{}) {
		// No block of such a ledger needs native code.
		return ledger.Rules{Role: consumer.NewRole(), Application: &app.Application{Name: genesis.Terms.Application}}, nil
	}
	if application == nil || application.Name != genesis.Terms.Application {
		return ledger.Rules{}, fmt.Errorf("%s runs the application %q, which this program lacks", genesis.Name, genesis.Terms.Application)
	}
	return ledger.Rules{Role: consumer.NewRole(), Application: application}, application.CheckAlone()
}
