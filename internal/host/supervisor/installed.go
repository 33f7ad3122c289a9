package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/child"
	"harbor/internal/host/confine"
	"harbor/internal/host/home"
	"harbor/internal/node"
)

const programTimeout = 10 * time.Second

// A Need is what a host must be able to run: a version of an application, on a version of Harbor's rules.
type Need struct {
	Application string `json:"application"`
	Version     uint32 `json:"version"`
	Rules       uint32 `json:"rules"`
	// Ledger is set if a consumer that runs already will need it.
	Ledger chain.LedgerID `json:"ledger,omitempty"`
}

// NeedOf returns what a launch needs.
func NeedOf(launch *provider.LedgerDetail) Need {
	return Need{Application: launch.Terms.Application, Version: launch.Terms.Version, Rules: launch.ProviderRules}
}

// A Build is what one program can run, as its `version --json` says.
type Build struct {
	Version string `json:"version"`
	Commit  string `json:"commit,omitempty"`
	Rules   uint32 `json:"rules"`
	// Links is the version of the links between nodes.
	Links        int               `json:"links,omitempty"`
	Applications map[string]uint32 `json:"applications"`
	// Refused says why the program cannot run each other application that it holds.
	Refused map[string]string `json:"refused_applications,omitempty"`
	// Signer is the version of the connection between a node and its signer.
	Signer int `json:"signer,omitempty"`
}

// A program is the file that a supervisor starts its nodes from.
type program struct {
	path string
	Build
}

// An installation is the programs as they were found at a start or a restart.
type installation struct {
	program
	// named holds those under [programs] that could be run, by application.
	named map[string]program
}

// pinPrograms leaves out a program that does not run. It may be installed later, or no longer be needed.
func pinPrograms(ctx context.Context, h home.Home, config *Config) map[string]program {
	named := map[string]program{}
	for application, path := range config.Programs {
		path = followLinks(path)
		if build, err := askBuild(ctx, h, config, path); err == nil {
			named[application] = program{path, build}
		}
	}
	return named
}

// or returns path in place of a program that is gone. An installer may have deleted the old release as it repointed the link.
func (p program) or(path string) program {
	if _, err := os.Stat(p.path); err != nil {
		p.path = path
	}
	return p
}

// programFor returns the installed program that runs a ledger. No program is ever downloaded.
func (s *setups) programFor(installed *installation, config *Config, genesis *chain.Genesis) (program, error) {
	// Harbor itself runs the provider, and every ledger that was launched from a module.
	application, isOwn := genesis.Terms.Application, genesis.Ledger == chain.ProviderID || genesis.Module != chain.Hash{}
	if path, listed := config.Programs[application]; listed && !isOwn {
		return installed.named[application].or(path), nil
	}
	if _, builtIn := installed.Applications[application]; builtIn || isOwn {
		return installed.or(s.Program), nil
	}
	if installed.Refused[application] != "" {
		return program{}, installed.Check(installed.path, Need{Application: application})
	}
	return program{}, fmt.Errorf("the application %q is not installed; name its program under [programs] in %s and run `harbor validator restart`",
		application, ConfigPath(s.Home))
}

// ifNames returns the configuration if it names the program that runs a ledger, and otherwise nil.
func (c *Config) ifNames(genesis *chain.Genesis) *Config {
	if _, listed := c.Programs[genesis.Terms.Application]; listed && genesis.Ledger != chain.ProviderID && genesis.Module == (chain.Hash{}) {
		return c
	}
	return nil
}

// checkRules keeps a program from a ledger that has moved past it.
func (p program) checkRules(ledger string, reached uint32) error {
	if reached > max(p.Rules, chain.FirstRules) {
		return fmt.Errorf("%s lacks version %d of Harbor's rules, which %s is on; install a newer program", p.path, reached, ledger)
	}
	return nil
}

// checkProgram returns what would keep a consumer's node that runs now from starting on an installation, or harm any other.
func (r *roller) checkProgram(ctx context.Context, installed *installation, config *Config, l *ledger) error {
	next, err := r.setups.programFor(installed, config, l.genesis)
	report := l.state().process.ask(ctx)
	if report == nil || report.Ended || l.retired.Load() != nil {
		// A program that is missing does no harm. An old one would, and its supervisor may be about to take over.
		if next.Applications == nil {
			return nil
		}
		return next.checkRules(l.genesis.Name, node.RulesReached(config.Node(r.Home, l.genesis).Dir))
	}
	if err == nil && next.Applications == nil {
		next.Build, err = askBuild(ctx, r.Home, config.ifNames(l.genesis), next.path)
	}
	if err == nil && r.outlook.runsModule(l.genesis) {
		err = next.checkRules(l.genesis.Name, report.Rules)
	} else if err == nil {
		err = next.Check(next.path, Need{Application: l.genesis.Terms.Application, Version: report.Version, Rules: report.Rules})
	}
	if err == nil {
		err = next.checkSignerOf(installed.Build)
	}
	if err != nil {
		return fmt.Errorf("the node of %s would not start again: %w", l.genesis.Name, err)
	}
	return nil
}

// followLinks pins a program. A link can then be repointed ahead of a restart, and a node that crashes
// meanwhile still comes back on the program that its peers run.
func followLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// askBuild runs a program's `version`. A builder's program comes with the configuration that names it, and is confined even for that.
func askBuild(ctx context.Context, h home.Home, namedBy *Config, path string) (build Build, err error) {
	program, args := path, []string{"version", "--json", "--home", string(h)}
	if namedBy != nil {
		if program, args, err = namedBy.confined(h, confine.Policy{}, path, args...); err != nil {
			return build, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, programTimeout)
	defer cancel()
	text, err := child.Output(ctx, withoutSecrets(os.Environ()), program, args...)
	if err == nil {
		err = json.Unmarshal(text, &build)
	}
	if err != nil {
		return build, fmt.Errorf("%s does not run as a harbor program: %w", path, err)
	}
	return build, nil
}

// withoutSecrets is an environment for a node, which has no use for the operator's passphrase.
func withoutSecrets(environment []string) []string {
	return slices.DeleteFunc(environment, func(entry string) bool { return strings.HasPrefix(entry, home.PassphraseVariable+"=") })
}

// Check returns what the build lacks. program names it in the message.
func (b Build) Check(program string, need Need) error {
	switch have := b.Applications[need.Application]; {
	case b.Refused[need.Application] != "":
		return fmt.Errorf("%s cannot run the application %q, so tell its builder: %s", program, need.Application, b.Refused[need.Application])
	case have == 0:
		return fmt.Errorf("the application %q is not installed, since %s lacks it", need.Application, program)
	case have < need.Version:
		return fmt.Errorf("%s has only version %d of %s, not %d", program, have, need.Application, need.Version)
	case max(b.Rules, chain.FirstRules) < need.Rules:
		return fmt.Errorf("%s was built with a release of Harbor that lacks version %d of its rules", program, need.Rules)
	}
	return nil
}

// CheckInstalled returns what keeps the validator of a home from running an application. Its
// supervisor answers for it. If none runs, own is taken to be the program that it will be.
func CheckInstalled(ctx context.Context, h home.Home, config *Config, own Build, need Need) error {
	// The supervisor may have to run two programs first.
	bounded, cancel := context.WithTimeout(ctx, 3*programTimeout)
	defer cancel()
	err := Control{Home: h}.order(bounded, "check-installed", controlRequest{Need: need})
	if errors.Is(err, ErrNotRunning) {
		return checkInstalled(ctx, h, config, own, need)
	}
	return err
}

// checkInstalled judges the newest setup, which any node may come to run on, and then the one that a spared node keeps.
func (f *fleet) checkInstalled(ctx context.Context, need Need) error {
	err := f.setups.check(ctx, f.setups.newest(), need)
	l := f.ledger(need.Ledger)
	if err != nil || l == nil || need.Ledger == chain.ProviderID {
		return err
	}
	if spared := l.spared.Load(); spared != nil && f.setups.check(ctx, spared, need) != nil {
		return fmt.Errorf("the last restart left it on a program that lacks version %d of %s; run `harbor validator restart`", need.Version, need.Application)
	}
	return nil
}

func (s *setups) check(ctx context.Context, from *setup, need Need) error {
	config, installed := *from.config, from.installed
	if path, listed := config.Programs[need.Application]; listed {
		config.Programs = map[string]string{need.Application: installed.named[need.Application].or(path).path}
	}
	return checkInstalled(ctx, s.Home, &config, installed.Build, need)
}

func checkInstalled(ctx context.Context, h home.Home, config *Config, own Build, need Need) error {
	runs := program{"the validator's program", own}
	if path, listed := config.Programs[need.Application]; listed {
		named, err := askBuild(ctx, h, config, path)
		if err != nil {
			return err
		}
		runs = program{path, named}
	}
	if err := runs.Check(runs.path, need); err != nil {
		return fmt.Errorf("%w; install one that has it, name a builder's program under [programs] in %s, and run `harbor validator restart`", err, ConfigPath(h))
	}
	return runs.checkSignerOf(own)
}
