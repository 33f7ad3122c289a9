package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

// A number is a flag for a whole number that JSON can hold exactly. Unlike the flag library's own,
// it does not read 010 as octal, and it says what is wrong.
type number struct {
	value *uint64
	least uint64
}

func (n number) Type() string { return "number" }

func (n number) String() string { return strconv.FormatUint(*n.value, 10) }

func (n number) Set(text string) (err error) {
	*n.value, err = strconv.ParseUint(text, 10, 64)
	switch {
	case strings.HasPrefix(text, "-"):
		return errors.New("it cannot be negative")
	case *n.value > chain.MaxAmount:
		return fmt.Errorf("it is too large; the limit is %d", chain.MaxAmount)
	case err != nil:
		return errors.New("it must be a whole number, in digits alone")
	case *n.value < n.least:
		return fmt.Errorf("it must be at least %d", n.least)
	}
	return nil
}

// amountFlag gives a command a required flag for an amount of funds.
func amountFlag(command *cobra.Command, name, usage string) *uint64 {
	amount := new(uint64)
	command.Flags().Var(number{amount, 1}, name, usage)
	console.Require(command, name)
	return amount
}

// numberFlag gives a command a flag for a number that may be 0.
func numberFlag(command *cobra.Command, name, usage string) *uint64 {
	value := new(uint64)
	command.Flags().Var(number{value, 0}, name, usage)
	return value
}

// requiredFlag gives a command a required flag for a name.
func requiredFlag(command *cobra.Command, name, usage string) *string {
	text := command.Flags().String(name, "", usage)
	console.Require(command, name)
	return text
}

func ledgerFlag(command *cobra.Command) *string {
	return requiredFlag(command, "ledger", "the ledger's `name` or id, as harbor status lists them")
}

// accountFlags lets a command that reads an account take it as its argument or as --from.
func (p *program) accountFlags(command *cobra.Command) (account func(args []string) (chain.Address, error)) {
	command.Args = cobra.MaximumNArgs(1)
	from := command.Flags().String("from", "", "the `account`, in place of the argument")
	return func(args []string) (chain.Address, error) {
		if text := append(args, *from)[0]; text != "" {
			return p.Home.Account(text)
		}
		return chain.Address{}, errors.New("the account is missing; give a key's name or an address, as the argument or with --from")
	}
}

// unusedFlags lets a verb take flags that its siblings need, so that a script can pass the same to all.
func unusedFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flags().String(name, "", "")
		command.Flags().Lookup(name).Hidden = true
	}
}

// maxDocumentBytes is ample for a receipt, a signed transaction or evidence.
const maxDocumentBytes = 4 << 20

// readDocument reads a small text file, or standard input if path is "-". PowerShell redirects
// output to UTF-16, so a byte-order mark is honoured.
func (p *program) readDocument(path string) (text []byte, err error) {
	source := p.In
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("%w; give a file's path, or - for standard input", err)
		}
		defer func() { _ = file.Close() }() // It was only read.
		source = file
	}
	decoded := transform.NewReader(source, unicode.BOMOverride(transform.Nop))
	text, err = io.ReadAll(io.LimitReader(decoded, maxDocumentBytes+1))
	if err == nil && len(text) > maxDocumentBytes {
		return nil, fmt.Errorf("%s is over the limit of %d MiB; check that it is the right file", path, maxDocumentBytes>>20)
	}
	return text, err
}

// decodeExactly reads one JSON value that has no field which T lacks, and none twice.
func decodeExactly[T any](text []byte) (*T, error) {
	value := new(T)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(value); {
	case errors.Is(err, io.EOF):
		return nil, errors.New("it is empty")
	case err != nil:
		return nil, err
	case len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0:
		return nil, errors.New("more text follows the first value")
	}
	return value, client.CheckDistinctFields(text)
}

// optional returns a command's one optional argument.
func optional(args []string) string { return append(args, "")[0] }
