package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
)

const programTimeout = 10 * time.Second

// A Need is what a host must be able to run: a version of an application, on a version of Harbor's rules.
type Need struct {
	Application string `json:"application"`
	Version     uint32 `json:"version"`
	Rules       uint32 `json:"rules"`
}

// NeedOf returns what a launch needs.
func NeedOf(launch *provider.LedgerDetail) Need {
	return Need{Application: launch.Terms.Application, Version: launch.Terms.Version, Rules: launch.ProviderRules}
}

// A Build is what one program can run, as its `version --json` says.
type Build struct {
	Applications map[string]uint32 `json:"applications"`
	Rules        uint32            `json:"rules"`
}

// Check returns what the build lacks. program names it in the message.
func (b Build) Check(program string, need Need) error {
	switch have := b.Applications[need.Application]; {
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
	err := Control{Home: h}.order(ctx, "check-installed", controlRequest{Need: need})
	if errors.Is(err, ErrNotRunning) {
		return checkInstalled(ctx, h, config, own, need)
	}
	return err
}

func (s *supervisor) checkInstalled(ctx context.Context, need Need) error {
	return checkInstalled(ctx, s.Home, s.config.Load(), Build{s.Applications, chain.NewestRules}, need)
}

func checkInstalled(ctx context.Context, h home.Home, config *Config, own Build, need Need) error {
	program, build := "the validator's program", own
	if path, named := config.Programs[need.Application]; named {
		ctx, cancel := context.WithTimeout(ctx, programTimeout)
		defer cancel()
		program, build = path, Build{}
		text, err := exec.CommandContext(ctx, path, "version", "--json", "--home", string(h)).Output()
		if err == nil {
			err = json.Unmarshal(text, &build)
		}
		if err != nil {
			return fmt.Errorf("%s does not run as a harbor program: %w", path, err)
		}
	}
	if err := build.Check(program, need); err != nil {
		return fmt.Errorf("%w; install one that has it, name a builder's program under [programs] in %s, and run `harbor validator restart`", err, ConfigPath(h))
	}
	return nil
}
