package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
)

func (p *program) settingsCommand() *cobra.Command {
	return console.Group("settings", "See the network's settings, or vote to change them",
		&cobra.Command{
			Use:     "show",
			Short:   "Show the network's settings, and every vote under way",
			Example: "  harbor settings show",
			RunE:    func(command *cobra.Command, _ []string) error { return p.showSettings(command.Context()) },
		},
		p.settingsVoteCommand(),
	)
}

func (p *program) settingsVoteCommand() *cobra.Command {
	var present, proposed chain.Settings
	propose := func(ctx context.Context, pairs []string) (provider.Motion, error) {
		overview, err := askProvider(ctx, p, provider.OverviewQuery, struct{}{})
		if err != nil {
			return provider.Motion{}, err
		}
		present, proposed = overview.Settings, overview.Settings
		return changeSettings(&proposed, pairs)
	}
	// Other votes can make a motion unsound, and a vote for it must still be free to be withdrawn.
	check := func(context.Context, string) error {
		if err := cmp.Or(proposed.Check(), proposed.CheckSlack(&present)); err != nil {
			return fmt.Errorf("%w; see `harbor settings show`", err)
		}
		return nil
	}
	return p.voteCommand(&cobra.Command{
		Use:     "vote NAME=VALUE...",
		Short:   "Vote, as a validator, to change settings",
		Example: "  harbor settings vote trust_period=90s max_validators=100 --from v0",
		Args:    cobra.MinimumNArgs(1),
	}, propose, check)
}

// settingTexts yields each setting's name and its value as chain.Settings.Set takes it.
func settingTexts(settings chain.Settings) iter.Seq2[string, string] {
	return func(yield func(name, text string) bool) {
		for field, value := range reflect.ValueOf(settings).Fields() {
			if !yield(field.Tag.Get("json"), fmt.Sprint(value)) {
				return
			}
		}
	}
}

// changeSettings applies the changes, and returns them in one order and spelling, so that votes for 60s and 1m add up.
func changeSettings(settings *chain.Settings, pairs []string) (motion provider.Motion, err error) {
	changed := map[string]bool{}
	for _, pair := range pairs {
		name, text, found := strings.Cut(pair, "=")
		if !found || changed[name] {
			return motion, fmt.Errorf("%.60q must be a NAME=VALUE, with a name not given before; see `harbor settings show`", pair)
		}
		if err := settings.Set(name, text); err != nil {
			return motion, err
		}
		changed[name] = true
	}
	for name, text := range settingTexts(*settings) {
		if changed[name] {
			motion.Settings = append(motion.Settings, provider.SettingChange{Name: name, Value: text})
		}
	}
	slices.SortFunc(motion.Settings, func(a, b provider.SettingChange) int { return cmp.Compare(a.Name, b.Name) })
	return motion, nil
}

func (p *program) showSettings(ctx context.Context) error {
	overview, err := askProvider(ctx, p, provider.OverviewQuery, struct{}{})
	if err != nil {
		return err
	}
	votes, err := askProvider(ctx, p, provider.VotesQuery, struct{}{})
	if err != nil {
		return err
	}
	ledgers, err := p.ledgerRecords(ctx)
	if err != nil {
		return err
	}
	return p.Print(map[string]any{"settings": overview.Settings, "votes": votes, "height": overview.Height}, func(w io.Writer) {
		for name, text := range settingTexts(overview.Settings) {
			console.Row(w, name, text)
		}
		describeVotes(w, votes, ledgers)
	})
}
