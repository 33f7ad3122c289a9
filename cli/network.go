package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/genesis/network"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

func (p *program) networkCommand() *cobra.Command {
	return console.Group("network", "Found a network, or join one",
		p.networkInitCommand(),
		p.networkJoinCommand(),
		&cobra.Command{
			Use:     "export FILE",
			Short:   "Write the file with which others join this running network",
			Example: "  harbor network export network.json",
			Args:    console.Arguments("FILE"),
			RunE:    func(command *cobra.Command, args []string) error { return p.exportNetwork(command.Context(), args[0]) },
		},
	)
}

// foundingFlags are those of `network init`.
type foundingFlags struct {
	funding        funding
	changes        []string
	out            string
	fee, allowance uint64
	state          stateFlags
}

func (p *program) networkInitCommand() *cobra.Command {
	flags := foundingFlags{funding: funding{p: p}, fee: 1, allowance: 10_000}
	command := &cobra.Command{
		Use:   "init RECORD...",
		Short: "Make a network's genesis from its first validators' public records",
		Long: `Make a network's genesis from the records that ` + "`harbor validator init`" + ` wrote on each first
validator's host. Each starts with the stake that its record asks for, or with AMOUNT if it is given
as RECORD=AMOUNT. No private key is needed, and the home is not changed.`,
		Example: "  harbor network init north.json south.json east.json west.json --fund treasury=1000000000",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(_ *cobra.Command, records []string) error { return p.initNetwork(records, flags) },
	}
	command.Flags().StringArrayVar(&flags.funding.grants, "fund", nil, "give an account a first balance, as `account=amount` (repeatable)")
	command.Flags().StringArrayVar(&flags.funding.files, "fund-file", nil, "a `CSV` of accounts and their first balances")
	command.Flags().StringArrayVar(&flags.changes, "set", nil, console.SettingsUsage)
	command.Flags().Var(number{&flags.fee, 0}, "fee", "the provider's fee for a transaction; with 0, anyone can fill its blocks and state for nothing")
	flags.state = newStateFlags(command, " (default the fee)")
	command.Flags().Var(number{&flags.allowance, 0}, "allowance", "what each operator holds besides its stake, to send transactions")
	command.Flags().StringVar(&flags.out, "out", "network.json", "the `file` to write")
	return command
}

func (p *program) initNetwork(records []string, flags foundingFlags) error {
	founding := provider.Founding{Time: chain.TimeOf(time.Now()), Settings: chain.DefaultSettings(), Fee: flags.fee}
	if err := console.ChangeSettings(&founding.Settings, flags.changes); err != nil {
		return err
	}
	err := founding.Settings.CheckSlack(new(chain.Settings))
	if err != nil {
		return err
	}
	if founding.StateTerms, err = flags.state.terms(flags.fee); err != nil {
		return err
	}
	grants, err := flags.funding.readGrants()
	if err != nil {
		return err
	}
	var apis []string
	for _, argument := range records {
		founder, err := readFounder(argument)
		if err != nil {
			return err
		}
		founding.Validators, apis = append(founding.Validators, *founder), append(apis, founder.API)
		grants = append(grants, firststate.Grant{Account: founder.Operator, Amount: flags.allowance})
	}
	birth, err := network.Found(founding, grants)
	if err != nil {
		return err
	}
	file, err := birth.File(apis)
	if err != nil {
		return err
	}
	if len(file.Profile.Providers) == 0 {
		return errors.New("no validator publishes an API, so nobody could use the network; pass --api to `harbor validator init`")
	}
	if _, err := os.Stat(flags.out); err == nil {
		return fmt.Errorf("%s exists, and may be the only copy of a genesis; move it, or pass another --out", flags.out)
	}
	if err := home.WriteJSON(flags.out, file); err != nil {
		return err
	}
	return p.describeNetwork(file, fmt.Sprintf("Wrote %s. Give it to each validator, for `harbor network join`.", flags.out))
}

// readFounder reads RECORD or RECORD=AMOUNT.
func readFounder(argument string) (*provider.Founder, error) {
	at := strings.LastIndex(argument, "=")
	stake, err := strconv.ParseUint(argument[at+1:], 10, 64)
	if at < 0 || err != nil {
		return readRecord(argument)
	}
	founder, err := readRecord(argument[:at])
	if err == nil {
		founder.Stake = stake
	}
	return founder, err
}

func (p *program) networkJoinCommand() *cobra.Command {
	var afresh bool
	command := &cobra.Command{
		Use:   "join FILE",
		Short: "Make a network this home's own",
		Long: `Make a network this home's own, from the file that ` + "`network init` or `network export`" + ` wrote.
You trust the validators that the file names, so get it from someone whom you trust. Joining again
with a newer file renews a profile that has grown too old.`,
		Example: "  harbor network join network.json",
		Args:    console.Arguments("FILE"),
		RunE:    func(_ *cobra.Command, args []string) error { return p.joinNetwork(args[0], afresh) },
	}
	command.Flags().BoolVar(&afresh, "afresh", false, "keep nothing of the home's profile, which may be damaged or from a false history")
	return command
}

func (p *program) joinNetwork(path string, afresh bool) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%w; pass the file that `harbor network init` or `harbor network export` wrote", err)
	}
	file, err := network.ParseFile(text)
	if err != nil {
		return fmt.Errorf("%s is not a network's file (%w); get it again from `harbor network export`", path, err)
	}
	if file.Profile.TooOld() {
		return fmt.Errorf("%s is over %v old, so its validators may have nothing left to lose; get a newer one from `harbor network export`", path, file.Profile.TrustFor)
	}
	// Trust in such a checkpoint would outlast its validators' stake.
	if dated, now := file.Profile.Checkpoint.Time, chain.TimeOf(time.Now()); file.Profile.TrustFor != 0 && dated > now.Add(chain.Minute) {
		return fmt.Errorf("%s is dated %v, and this machine's clock says %v; set right the clock here or on the host that exported it", path, dated, now)
	}
	join := file.Join
	if afresh {
		join = file.JoinAfresh
	}
	if err := join(p.Home); err != nil {
		return err
	}
	// The file may show that the network went on, and the consent would then date a set that it was not given for.
	if err := supervisor.WithdrawConsent(p.Home); err != nil {
		return err
	}
	return p.describeNetwork(file, fmt.Sprintf("%s has joined the network. Compare its id with the other operators'.", p.Home))
}

func (p *program) exportNetwork(ctx context.Context, path string) error {
	summary := "Wrote %s, for `harbor network join`. It rests on your word that the whole network has stood still."
	profile, err := supervisor.ProfileAtStandstill(p.Home)
	if err == nil && profile == nil {
		summary = "Wrote %s, for `harbor network join`."
		profile, err = p.freshProfile(ctx)
	}
	if err != nil {
		return err
	}
	genesis, err := p.Home.Genesis(chain.ProviderID)
	if err != nil {
		return err
	}
	profile.Published = profile.Providers
	file := network.Invitation(genesis, *profile)
	if err := file.Export(p.Home, path); err != nil {
		return err
	}
	return p.describeNetwork(file, fmt.Sprintf(summary, path))
}

// freshProfile returns a profile of the provider's newest block, with the URLs that validators publish.
func (p *program) freshProfile(ctx context.Context) (*client.Profile, error) {
	c, err := p.Connect()
	if err != nil {
		return nil, err
	}
	urls, err := network.PublishedURLs(ctx, c.Provider())
	if err != nil {
		return nil, err
	}
	lookedHeight := c.Provider().Seen()
	if err := p.learnLedgers(ctx, c); err != nil {
		return nil, err
	}
	// It comes last, since trust grows only for the checkpoint of its own answer.
	fitTrust, err := network.FollowPeriods(ctx, c.Provider())
	if err != nil {
		return nil, err
	}
	profile := c.Profile()
	fitTrust(&profile)
	profile.Providers, profile.LookedAt, profile.LookedHeight = urls, 0, lookedHeight
	profile.Origin, profile.RestoredAt = "", 0
	// The file is for others, so it leaves out the URLs that have a password.
	profile.URLs = maps.Clone(profile.URLs)
	for name, own := range profile.URLs {
		profile.URLs[name] = slices.DeleteFunc(slices.Clone(own), func(url string) bool { return api.ShowURL(url) != url })
	}
	return &profile, nil
}

// learnLedgers puts every ledger that has launched in the profile, which is all that signing and verifying need offline.
func (p *program) learnLedgers(ctx context.Context, c *client.Client) error {
	records, err := p.ledgerRecords(ctx)
	for _, record := range records {
		if record.ID != chain.ProviderID && record.State != provider.StateLaunching && err == nil {
			_, err = c.Open(record.Name, record.ID, record.Slot).Currency(ctx)
		}
	}
	return err
}

func (p *program) describeNetwork(file *network.File, summary string) error {
	members := file.Profile.Checkpoint.Set.Members()
	result := map[string]any{"network": file.Genesis.Network, "founded": file.Genesis.Time, "validators": members}
	return p.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s\n\nNetwork %v\n\n", summary, file.Genesis.Network)
		console.Row(w, "VALIDATOR", "POWER", "ADDRESS")
		for _, member := range members {
			console.Row(w, member.Name, console.Amount(member.Power), member.Address)
		}
	})
}
