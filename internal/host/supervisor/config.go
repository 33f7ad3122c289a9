package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strings"

	"harbor/chain"
	"harbor/internal/host/home"
)

// A Config is a validator's one configuration file. A follower has one too, made from flags.
type Config struct {
	Name     string        `toml:"name"`
	Operator chain.Address `toml:"operator" comment:"The account that controls this validator. Its key need not be on this host."`
	Address  Endpoint      `toml:"address" comment:"Where peers reach this host, on 32 ports from this one. Change it with 'harbor validator update'."`
	API      Endpoint      `toml:"api" comment:"Where users reach this host's API, on 32 ports from this one. Empty if it is not published."`
	Stake    uint64        `toml:"stake,omitempty" comment:"The operator's own stake, in its public record and at its registration."`

	PeerListen Endpoint `toml:"peer_listen" comment:"Where to listen, if not on the published ports, as behind a router."`
	APIListen  Endpoint `toml:"api_listen"`

	Seeds []Endpoint `toml:"seeds" comment:"Peer addresses to try besides those on the provider."`
	// AutoApprove and ApproveModules spare an operator a vote on each launch. They are off by default, since anyone
	// can then take a ledger's slot, and the operator's key must be on the host. Turn them on where all who can launch
	// are trusted, as on a test network. See journal/supervisor.md and journal/launch-by-module.md.
	AutoApprove    bool   `toml:"auto_approve" comment:"Approve every launch whose application is installed. It needs the operator's key on this host."`
	ApproveModules bool   `toml:"approve_modules,omitempty" comment:"Approve every launch of a module, and every upgrade that its owner proposes. It needs the operator's key too."`
	Data           string `toml:"data" comment:"The folder for blocks and state, absolute or relative to the home."`
	KeepBlocks     uint64 `toml:"keep_blocks" comment:"How many of each ledger's newest blocks to keep, or 0 for all."`

	Placement
	Confinement

	Programs map[string]string `toml:"programs" comment:"The installed program that runs a builder's application, as in: guestbook = '/usr/local/bin/guestbook'"`
}

// DefaultData is the data folder unless the configuration names another.
const DefaultData = "data"

// ErrNoValidator means that a home has no validator's configuration.
var ErrNoValidator = errors.New("has no validator; make one with `harbor validator init`, or pass --home")

// ConfigPath returns the path of a home's configuration.
func ConfigPath(h home.Home) string { return h.Path("validator.toml") }

// LoadConfig reads and checks a home's configuration.
func LoadConfig(h home.Home) (*Config, error) {
	config := &Config{Data: DefaultData}
	if err := home.ReadTOML(ConfigPath(h), config); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the home %s %w", h, ErrNoValidator)
	} else if err != nil {
		return nil, err
	}
	return config, nil
}

// Save checks the configuration and writes it to a home.
func (c *Config) Save(h home.Home) error { return home.WriteTOML(ConfigPath(h), c) }

// Check refuses a validator's configuration under which its nodes could not run.
func (c *Config) Check() error {
	if err := chain.CheckName(c.Name); err != nil {
		return fmt.Errorf("the validator's %w", err)
	}
	peer, api := c.peerListen(), c.apiListen()
	switch {
	case c.Operator.IsZero():
		return errors.New("operator must be an account's address")
	case !c.Address.reachable():
		return fmt.Errorf("address %q must name a host that peers can reach, as in node.example.org:26000", c.Address)
	case !c.API.IsZero() && !c.API.reachable():
		return fmt.Errorf("api %q must name a host that users can reach, as in node.example.org:26100", c.API)
	case strings.HasPrefix(c.Data, "~"):
		return fmt.Errorf("data %q must be an absolute path, or one relative to the home", c.Data)
	case api.IsZero():
		return errors.New("api_listen is needed when no api is published, as in 127.0.0.1:26100")
	case max(peer.Port, api.Port)-min(peer.Port, api.Port) < chain.MaxLedgers:
		return fmt.Errorf("the base ports %d and %d must be at least %d apart, since each ledger takes the next port", peer.Port, api.Port, chain.MaxLedgers)
	}
	for application, program := range c.Programs {
		if !filepath.IsAbs(program) {
			return fmt.Errorf("the program for %q must be an absolute path", application)
		}
	}
	return c.check()
}

func (c *Config) peerListen() Endpoint { return listenOn(c.PeerListen, c.Address) }

func (c *Config) apiListen() Endpoint { return listenOn(c.APIListen, c.API) }

// listenOn opens a published port on every interface, unless it was published for this host alone.
func listenOn(chosen, published Endpoint) Endpoint {
	switch {
	case !chosen.IsZero():
		return chosen
	case published.IsZero() || published.Host == "localhost" || net.ParseIP(published.Host).IsLoopback():
		return published
	default:
		return Endpoint{Port: published.Port}
	}
}

// Node says where the node of a ledger is found, whether or not it runs.
func (c *Config) Node(h home.Home, genesis *chain.Genesis) Node {
	return Node{
		Validator: c.Name, Ledger: genesis.Name, LedgerID: genesis.Ledger,
		API: c.apiListen().local().URL(genesis.Slot), Peer: c.Address.At(genesis.Slot),
		// The id keeps apart two ledgers that had the same name.
		Dir: filepath.Join(c.dataFolder(h), fmt.Sprintf("%d-%s", genesis.Ledger, genesis.Name)),
	}
}

func (c *Config) dataFolder(h home.Home) string {
	if filepath.IsAbs(c.Data) {
		return c.Data
	}
	return h.Path(c.Data)
}
