package devnet

import (
	"errors"
	"os"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signed"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
)

// StandbyHost returns the name of a validator's second host, which ValidatorHome and Control take like a validator's.
func StandbyHost(validator string) string { return validator + "-standby" }

func signerName(validator string) string { return validator + "-signer" }

// SignerHome returns the home of a devnet validator's remote signer.
func SignerHome(h home.Home, validator string) home.Home {
	return ValidatorHome(h, signerName(validator))
}

// KeysHome returns the home that holds a validator's signing keys and their records.
func (o *Options) KeysHome(h home.Home, validator string) home.Home {
	if o.HasSigners() {
		return SignerHome(h, validator)
	}
	return ValidatorHome(h, validator)
}

// HasSigners reports whether each validator has a remote signer.
func (o *Options) HasSigners() bool { return o.Signers || o.StandbyHosts }

// HostNames returns Names, and then those of the standby hosts.
func (o *Options) HostNames() []string {
	names := o.Names()
	if o.StandbyHosts {
		for _, validator := range o.Names() {
			names = append(names, StandbyHost(validator))
		}
	}
	return names
}

// spareBlocks counts the blocks of ports in Plan.Spare: one for each standby host, and then one for every 32 signers.
func (o *Options) spareBlocks() (count int) {
	if o.HasSigners() {
		count = (o.Operators() + chain.MaxLedgers - 1) / chain.MaxLedgers
	}
	return count + len(o.HostNames()) - o.Operators()
}

func (p *Plan) signerConfig(i int) *signerhost.Config {
	block, slot := p.Spare[len(p.Spare)-1-i/chain.MaxLedgers], uint8(i%chain.MaxLedgers)
	return &signerhost.Config{Listen: block.Peer.At(slot), Metrics: block.API.At(slot), Hosts: map[string]signerhost.Host{}}
}

// writeKeys gives validator i its signing key, in its own home or in a remote signer's. It returns the configuration of each of its hosts.
func (p *Plan) writeKeys(shared home.Home, i int, config supervisor.Config, geneses []*chain.Genesis, profile client.Profile) (map[string]supervisor.Config, error) {
	hosts := map[string]supervisor.Config{config.Name: config}
	if !p.HasSigners() {
		return hosts, signingkeys.AddFirst(ValidatorHome(shared, config.Name), p.SigningKey(i))
	}
	h, signer, standby := SignerHome(shared, config.Name), p.signerConfig(i), StandbyHost(config.Name)
	if err := errors.Join(os.RemoveAll(string(h)), os.RemoveAll(string(ValidatorHome(shared, standby)))); err != nil {
		return nil, err
	}
	identity, err := remotesigner.Identity(h)
	if err != nil {
		return nil, err
	}
	config.Signer = remotesigner.NewAddress(identity.Public(), signer.Listen)
	if p.StandbyHosts {
		// Real validators publish a name that leads to both hosts. On one machine the two have different ports.
		for _, other := range p.Spare[:p.Operators()] {
			config.Seeds = append(config.Seeds, other.Peer)
		}
		second := config
		second.Standby, second.PeerListen, second.APIListen = true, p.Spare[i].Peer, p.Spare[i].API
		hosts[standby] = second
	}
	hosts[config.Name] = config
	for name := range hosts {
		identity, err := remotesigner.Identity(ValidatorHome(shared, name))
		if err != nil {
			return nil, err
		}
		signer.Hosts[name] = signerhost.Host{ID: identity.Public()}
	}
	return hosts, errors.Join(signerhost.Create(h, p.SigningKey(i), ""), signer.Save(h), shareNetwork(shared, h, geneses, profile))
}

// records returns what a validator has signed on each ledger, the provider first, or nothing if its home cannot be read.
func (p *Plan) records(shared home.Home, validator string) (records []signed.Ledger) {
	h := p.KeysHome(shared, validator)
	config, _ := supervisor.LoadConfig(ValidatorHome(shared, validator))
	known, _ := h.Ledgers()
	for _, genesis := range known {
		if !p.HasSigners() {
			if config != nil {
				records = append(records, config.Signed(h, genesis))
			}
		} else {
			records = append(records, signed.Apart(h, genesis))
		}
	}
	return records
}
