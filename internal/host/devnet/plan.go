// Package devnet makes and runs a whole network for trying and testing Harbor: on one machine, or
// laid out for a list of hosts. Each validator runs through the supervisor that a real one uses.
//
// All of its keys follow from one seed, so it must never hold anything of value.
package devnet

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

// ErrNoDevnet means that a home has no devnet.
var ErrNoDevnet = errors.New("has no devnet; start one with `harbor devnet up`, or pass --home")

// A Plan fixes a network completely: the same plan gives the same keys and genesis on any machine.
type Plan struct {
	Options
	Seed chain.Hash `json:"seed"`
	// Time is that of the genesis.
	Time chain.Time `json:"time"`
	// Hosts has one entry for each validator.
	Hosts []Host `json:"hosts"`
	// Spare has the ports of standby hosts and remote signers.
	Spare []Host `json:"spare,omitempty"`
	// Spread means that each validator runs on its own host, and not under `devnet up`.
	Spread bool `json:"spread"`
	// Rules is the version of Harbor's rules at the genesis. A plan without it is from before the second.
	Rules uint32 `json:"rules,omitempty"`
}

// A Host is where one validator listens.
type Host struct {
	Peer supervisor.Endpoint `json:"peer"`
	API  supervisor.Endpoint `json:"api"`
}

// hostAt gives a validator portsPerHost ports from base: first its peers', then its APIs'.
func hostAt(name string, base uint16) Host {
	return Host{supervisor.Endpoint{Host: name, Port: base}, supervisor.Endpoint{Host: name, Port: base + chain.MaxLedgers}}
}

const portsPerHost = 2 * chain.MaxLedgers

// DefaultBasePort is a first port for ForHosts, below the range that systems use for outbound links.
const DefaultBasePort = 26000

// ForHosts plans a network with validator i on hosts[i], on 64 ports from basePort. A host that is
// listed again takes the next 64. Each host makes the same plan by itself, and then calls Prepare.
func ForHosts(options Options, seed uint64, genesis chain.Time, hosts []string, basePort uint16) (*Plan, error) {
	if err := options.Check(); err != nil {
		return nil, err
	}
	if len(hosts) != options.Operators() {
		return nil, fmt.Errorf("%d validators need as many hosts, not %d", options.Operators(), len(hosts))
	}
	plan := &Plan{Options: options, Seed: sha256.Sum256(binary.BigEndian.AppendUint64(nil, seed)), Time: genesis, Spread: true, Rules: chain.NewestRules}
	used := map[string]int{}
	for _, name := range hosts {
		base := int(basePort) + used[name]*portsPerHost
		if used[name]++; basePort == 0 || base+portsPerHost > 1<<16 {
			return nil, fmt.Errorf("host %s has no room for %d ports from %d; choose another base port", name, portsPerHost, base)
		}
		host := hostAt(name, uint16(base))
		if _, err := supervisor.ParseEndpoint(host.Peer.String()); err != nil {
			return nil, fmt.Errorf("%q is not a host's name or address", name)
		}
		plan.Hosts = append(plan.Hosts, host)
	}
	return plan, nil
}

func planPath(h home.Home) string { return h.Path("devnet", "plan.json") }

// Load returns the plan of a home's devnet.
func Load(h home.Home) (*Plan, error) {
	plan, err := home.ReadJSON[Plan](planPath(h))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("the home %s %w", h, ErrNoDevnet)
	case err != nil:
		return nil, err
	case plan.Check() != nil || len(plan.Hosts) != plan.Operators() || len(plan.Spare) != plan.spareBlocks():
		return nil, fmt.Errorf("%s is damaged; start a new devnet in another home", planPath(h))
	}
	return plan, nil
}

// ValidatorHome returns the home of a devnet's validator, which is like a real validator's.
func ValidatorHome(h home.Home, name string) home.Home { return home.Home(h.Path("devnet", name)) }

// Control returns the controls of a devnet's validator.
func Control(h home.Home, name string) supervisor.Control {
	return supervisor.Control{Home: ValidatorHome(h, name)}
}

func (p *Plan) key(purpose string, i int) chain.PrivateKey {
	return chain.KeyFromSeed(sha256.Sum256(binary.BigEndian.AppendUint64(append(p.Seed[:], purpose...), uint64(i))))
}

// SigningKey derives the first signing key of validator i. After a rotation, see signingkeys.Read.
func (p *Plan) SigningKey(i int) chain.PrivateKey { return p.key("signing", i) }
