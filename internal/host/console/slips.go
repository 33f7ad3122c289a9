package console

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkNotEmpty refuses an empty value, which is how a script passes one that it has lost. Taken for
// the default, it would drop a condition or choose another currency or payee. Free text and the global flags may be empty.
func checkNotEmpty(flags, global *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		kind, _ := pflag.UnquoteUsage(flag)
		mayBeEmpty := kind == "text" || flag.Hidden || global.Lookup(flag.Name) != nil
		if flag.Value.Type() == "string" && flag.Value.String() == "" && !mayBeEmpty {
			err = errors.Join(err, errEmpty(flag))
		}
	})
	return err
}

func errEmpty(flag *pflag.Flag) error {
	return fmt.Errorf("--%s is empty; give it a value, or leave it out", flag.Name)
}

// checkNoneLost refuses what the parser would drop in silence: a flag that became the value of the one before it, as
// after an empty, unquoted variable, an empty value for a list, and the first of two names.
// Global flags and numbers may override a wrapper's.
func checkNoneLost(command *cobra.Command, global *pflag.FlagSet, arguments []string) error {
	if command.DisableFlagParsing {
		return nil
	}
	flags, again := command.Flags(), pflag.NewFlagSet("", pflag.ContinueOnError)
	again.AddFlagSet(flags)
	given := map[string]string{}
	return again.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		if _, isList := flag.Value.(pflag.SliceValue); isList && value == "" {
			return errEmpty(flag)
		}
		word, dashed := strings.CutPrefix(value, "--")
		if name, _, _ := strings.Cut(word, "="); dashed && flags.Lookup(name) != nil && !slices.Contains(arguments, "--"+flag.Name+"="+value) {
			return fmt.Errorf("--%s has no value before %s; give it one, or leave it out", flag.Name, value)
		}
		if first, twice := given[flag.Name]; twice && first != value && flag.Value.Type() == "string" && global.Lookup(flag.Name) == nil {
			return fmt.Errorf("--%s is given twice, and takes one value; run the command once for each", flag.Name)
		}
		given[flag.Name] = value
		return nil
	})
}
