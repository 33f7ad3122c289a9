package console

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
)

// Standard returns a console on the process's own streams.
func Standard() *Console { return &Console{In: os.Stdin, Out: os.Stdout, Err: os.Stderr} }

// Main runs root on the process's arguments and exits. An interrupt ends the command's context.
func (c *Console) Main(root *cobra.Command) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	// Catching a hang-up would undo nohup.
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	// A later interrupt ends the process, but not the echo of the first that some parents pass on.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	os.Exit(c.Run(ctx, root, os.Args[1:]))
}

// Run gives root the global flags, runs it, and returns the exit code. A failure is one line on Err.
// Commands use RunE. One without it is a group, and one without Args takes no arguments.
func (c *Console) Run(ctx context.Context, root *cobra.Command, arguments []string) int {
	var homePath string
	flags := root.PersistentFlags()
	flags.StringVar(&homePath, "home", "", "the `folder` with the network's profile and your keys (default $"+home.Variable+", or ~/.harbor)")
	flags.BoolVar(&c.JSON, "json", false, "print JSON for a script")
	flags.StringVar(&c.Node, "node", "", "ask only the node at this `URL`")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) (err error) {
		if err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), checkNotEmpty(command.Flags(), flags), checkNoneLost(command, flags, arguments)); err != nil {
			return misuse(command, err)
		}
		if err := expandPaths(command.Flags()); err != nil {
			return err
		}
		if c.Home, err = home.Find(homePath); err == nil {
			c.Home.ProvideTemporaryFolder()
		}
		return err
	}
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(misuse)
	root.SetIn(c.In)
	root.SetOut(c.Out)
	root.SetErr(c.Err)
	root.SetArgs(append([]string{}, arguments...))
	addCompletion(root)
	c.checkArguments(root)

	err := root.ExecuteContext(ctx)
	if c.connection != nil {
		if err == nil && c.Node == "" {
			// The command has done its work, and a later one will look again.
			_ = network.FollowMoves(ctx, c.Home, c.connection.Client)
		}
		c.Disconnect()
	}
	if err == nil {
		return 0
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = fmt.Errorf("interrupted: %w", err)
	}
	// An error about a mistyped command may quote any argument.
	message := urlWithUser.ReplaceAllStringFunc(strings.TrimSpace(err.Error()), api.ShowURL)
	fmt.Fprintf(c.Err, "%s: %s\n", root.Name(), Text(strings.ReplaceAll(message, "\n", "; ")))
	return 1
}

var urlWithUser = regexp.MustCompile(`https?://\S+@`)

// expandPaths reads a leading ~ in each flag whose help calls its value a file or a folder.
func expandPaths(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(flag); flag.Value.Type() == "string" && (kind == "file" || kind == "folder") {
			path, failure := home.Expand(flag.Value.String())
			err = errors.Join(err, failure, flag.Value.Set(path))
		}
	})
	return err
}

// addCompletion adds cobra's own completion commands, with the example that every command has.
func addCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		if command.Name() != "completion" {
			continue
		}
		command.Example = fmt.Sprintf("  source <(%s completion bash)", root.Name())
		for _, shell := range command.Commands() {
			shell.Example = fmt.Sprintf("  %[1]s completion %[2]s > %[1]s.%[2]s", root.Name(), shell.Name())
		}
	}
}

func misuse(command *cobra.Command, err error) error {
	return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
}

// checkArguments makes every wrong word a failure. Left alone, cobra answers an unknown
// subcommand with help and exit code 0.
func (c *Console) checkArguments(command *cobra.Command) {
	check := command.Args
	switch {
	case command.HasSubCommands() && !command.Runnable():
		check = knownSubcommand
		command.RunE = func(command *cobra.Command, _ []string) error {
			if c.JSON {
				return misuse(command, errors.New("a command is missing"))
			}
			return command.Help()
		}
		// So that a mistyped verb is blamed, not the flags of the verb that was meant.
		command.SetFlagErrorFunc(func(failed *cobra.Command, err error) error {
			if unknown := knownSubcommand(command, failed.Flags().Args()); failed == command && unknown != nil {
				err = unknown
			}
			return misuse(failed, err)
		})
	case check == nil:
		check = noArguments
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		if err := check(command, arguments); err != nil {
			return misuse(command, err)
		}
		return nil
	}
	for _, child := range command.Commands() {
		c.checkArguments(child)
	}
}

func quote(argument string) string { return chain.Quote(argument, len(argument)) }

func knownSubcommand(group *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	group.SuggestionsMinimumDistance = 2
	if near := group.SuggestionsFor(arguments[0]); len(near) > 0 {
		return fmt.Errorf("unknown command %s (did you mean %s?)", quote(arguments[0]), strings.Join(near, " or "))
	}
	return fmt.Errorf("unknown command %s", quote(arguments[0]))
}

func noArguments(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("unexpected argument %s", quote(arguments[0]))
	}
	return nil
}

// Arguments accepts exactly the named arguments, and names the first that is missing.
func Arguments(names ...string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < len(names) {
			return fmt.Errorf("the argument %s is missing", names[len(arguments)])
		}
		return noArguments(command, arguments[len(names):])
	}
}

// Require marks flags that a command cannot run without.
func Require(command *cobra.Command, flags ...string) {
	for _, flag := range flags {
		if err := command.MarkFlagRequired(flag); err != nil {
			panic(err)
		}
	}
}

// Group returns a noun whose verbs are the given commands. Its examples are the first of each verb.
func Group(name, short string, verbs ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: short}
	var examples []string
	for _, verb := range verbs {
		first, _, _ := strings.Cut(verb.Example, "\n")
		examples = append(examples, first)
	}
	group.Example = strings.Join(examples, "\n")
	group.AddCommand(verbs...)
	return group
}
