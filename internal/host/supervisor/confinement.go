package supervisor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/host/child"
	"harbor/internal/host/confine"
	"harbor/internal/host/home"
	"harbor/internal/host/modules"
	"harbor/internal/node"
	"harbor/internal/sandbox/shelf"
	"harbor/internal/storage/disk"
)

// Confinement is the part of a configuration about the nodes that run a builder's code, as a program or as a module.
type Confinement struct {
	// Unconfined lets a host that cannot confine, such as macOS or Linux before 6.12, run such nodes at all. It is off
	// by default, since a builder's program, or a module that broke out of its sandbox, could then read the keys.
	// Turn it on only on such a host, and if its builders are trusted. See journal/confining-a-node.md.
	Unconfined        bool     `toml:"unconfined,omitempty" comment:"Let builders' code run though nothing keeps it from this host's keys."`
	ConfinedMemoryMiB uint32   `toml:"confined_memory_mib,omitempty" comment:"The most memory for a node that runs a builder's code. The default is 4096."`
	ConfinedReads     []string `toml:"confined_reads,omitempty" comment:"Further files and folders that such a node may read, as when its program is a script."`
}

// defaultConfinedMiB is several times what a node takes with the largest state under the heaviest load.
const defaultConfinedMiB = 4096

// checkConfinement returns why builders' code may not run on this host.
func (c *Config) checkConfinement(h home.Home) error {
	if err := confine.Check(); err != nil && !c.Unconfined {
		return fmt.Errorf("a builder's code cannot be confined on this host (%w); to let it run all the same, set unconfined = true in %s", err, ConfigPath(h))
	}
	return nil
}

// CheckMayRunModules is for a command on a validator's host that is about to approve one.
func (c *Config) CheckMayRunModules(h home.Home) error { return c.checkConfinement(h) }

// confined returns how to start a builder's code under a policy, unless the operator has done without.
func (c *Config) confined(h home.Home, policy confine.Policy, program string, args ...string) (string, []string, error) {
	if err := c.checkConfinement(h); err != nil || c.Unconfined {
		return program, args, err
	}
	policy.Secret, policy.MemoryBytes = []string{string(h), c.dataFolder(h)}, uint64(cmp.Or(c.ConfinedMemoryMiB, defaultConfinedMiB))<<20
	policy.System, policy.Sealed = c.ConfinedReads, []string{c.dataFolder(h)}
	for _, name := range privateFolders {
		policy.Sealed = append(policy.Sealed, h.Path(name))
	}
	program, args = policy.Command(program, args...)
	return program, args, nil
}

// ownShelf is where a confined node keeps the modules that its home lacks. Once it exists, the node is always confined.
func ownShelf(data string) string { return filepath.Join(data, "modules") }

func (s *starter) mustConfine(config *Config, genesis *chain.Genesis) bool {
	_, err := os.Stat(ownShelf(config.Node(s.Home, genesis).Dir))
	return !config.Unconfined && (config.ifNames(genesis) != nil || err == nil || s.outlook.runsModule(genesis))
}

// privateFolders of a home are Harbor's own. Any other folder there is closed too, unless confined_reads names it.
var privateFolders = []string{"keys", "signing", "signed", "retired", "run", "accounts", "batches", "history", "launches", "devnet", "tmp"}

// publicFolders of a home hold only what every node serves to anyone.
var publicFolders = []string{"genesis", "states", "modules"}

// confine changes how a node is started, so that it can write only its own ledger's data, and sees only the public home.
func (s *starter) confine(command *child.Command, first *order, genesis *chain.Genesis) error {
	config, public := *first.Config, publicHome(s.Home)
	config.Data = config.dataFolder(s.Home)
	first.Config, first.Home = &config, public
	slot := uint16(genesis.Slot)
	return config.confineNode(s.Home, command, genesis, config.Node(s.Home, genesis).Dir, config.peerListen().Port+slot, config.apiListen().Port+slot)
}

// confineNode changes the command of a validator's or a follower's node.
func (c *Config) confineNode(h home.Home, command *child.Command, genesis *chain.Genesis, data string, ports ...uint16) error {
	policy, err := nodePolicy(h, genesis, data, ports...)
	if err != nil {
		return err
	}
	// The system's temporary folder is closed to the node. Few nodes need one, so a full disk need not keep this one from starting.
	temporary := filepath.Join(data, "tmp")
	_, _ = os.RemoveAll(temporary), os.Mkdir(temporary, 0o700)
	command.Confined, command.Env = true, append(command.Env, "TMPDIR="+temporary)
	command.Program, command.Args, err = c.confined(h, policy, command.Program, command.Args...)
	return err
}

// nodePolicy prepares the public home, and returns what a confined node may do.
func nodePolicy(h home.Home, genesis *chain.Genesis, data string, ports ...uint16) (confine.Policy, error) {
	public := publicHome(h)
	// The ledger's own two files may be links that lead out of their folders, as on a devnet.
	policy := confine.Policy{Read: []string{string(public), h.GenesisPath(genesis.Ledger), h.StatePath(genesis.FirstState)}, Write: []string{data}, Listen: ports}
	if err := cmp.Or(disk.MakeDir(data), disk.MakeDir(string(public)), refreshPublicHome(h)); err != nil {
		return policy, err
	}
	for _, name := range publicFolders {
		policy.Read = append(policy.Read, h.Path(name))
		if err := cmp.Or(disk.MakeDir(h.Path(name)), os.Symlink(filepath.Join("..", name), public.Path(name))); err != nil && !errors.Is(err, fs.ErrExist) {
			return policy, err
		}
	}
	return policy, nil
}

// publicHome is the home that confined nodes see. A rule for a file ends when that file is replaced, as the profile often
// is, and a rule for the real home would open the keys. So this one has copies of such files, and links to the rest.
func publicHome(h home.Home) home.Home { return home.Home(h.Path("public")) }

// refreshPublicHome brings those copies up to date, if any node has been confined.
func refreshPublicHome(h home.Home) (failure error) {
	public := publicHome(h)
	if _, err := os.Stat(string(public)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range []string{filepath.Base(h.ProfilePath()), consentFile} {
		original, err := os.ReadFile(h.Path(name))
		if errors.Is(err, fs.ErrNotExist) {
			err = os.RemoveAll(public.Path(name))
		} else if copied, _ := os.ReadFile(public.Path(name)); err == nil && !bytes.Equal(copied, original) {
			err = home.WriteFile(public.Path(name), original)
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// guardModules runs in the node's process, and sees to it that no module runs there unconfined without consent.
func (s Site) guardModules(config *node.Config, first *order) {
	if isConfined := first.Home != ""; isConfined {
		s.loadConfined(config)
	} else if !first.Config.Unconfined {
		RefuseModules(config)
	}
}

func (s Site) loadConfined(config *node.Config) {
	config.OwnModules = shelf.Shelf(ownShelf(config.Dir))
	config.LoadModule = modules.ConfinedLoader(s.Home, config.OwnModules, config.Log)
}

// RefuseModules makes a node that is not confined stop with node.ErrNotConfined, before it runs any of a module.
func RefuseModules(config *node.Config) {
	own := ownShelf(config.Dir)
	config.LoadModule = func(context.Context, chain.Hash) (*app.Application, error) {
		return nil, cmp.Or(disk.MakeDir(own), node.ErrNotConfined)
	}
}
