// Package console is what harbor and harbor-lab share as command-line programs: the global flags,
// output for a person or for a script, and failure as one line.
package console

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode"

	"harbor/app"
	"harbor/client"
	"harbor/internal/host/home"
)

// A Console is one run's global flags and streams.
type Console struct {
	In       io.Reader
	Out, Err io.Writer
	// JSON and Node are the --json and --node flags.
	JSON bool
	Node string
	// Home is set before any command runs.
	Home home.Home
	// Applications are those that a consumer can run here, the builder's own first.
	Applications []*app.Application

	// Done is what the command has brought about so far, which a failure to print its result must not hide.
	Done string

	connection *home.Connection
	// unlocked holds private keys by public key, since opening one takes a second and may ask a person.
	unlocked sync.Map
}

// Connect returns the run's one client, for the home's network and the --node flag. What it learns
// is saved when the command ends.
func (c *Console) Connect() (_ *client.Client, err error) {
	if c.connection == nil {
		if c.connection, err = c.Home.Connect(client.Options{Node: c.Node, Applications: c.Applications}); err != nil {
			return nil, err
		}
	}
	return c.connection.Client, nil
}

// Print writes a command's result: with --json the value on one line, and otherwise what describe
// writes. There, tabs line up columns, and other control characters are shown as escapes.
func (c *Console) Print(value any, describe func(w io.Writer)) error {
	err := c.write(value, describe)
	if err != nil && c.Done != "" {
		return fmt.Errorf("%s, but the output cannot be written: %w", c.Done, err)
	}
	return err
}

func (c *Console) write(value any, describe func(w io.Writer)) error {
	if c.JSON {
		return newEncoder(c.Out).Encode(value)
	}
	var text bytes.Buffer
	describe(&text)
	table := tabwriter.NewWriter(c.Out, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, escape(text.String(), "\n\t")); err != nil {
		return err
	}
	return table.Flush()
}

func newEncoder(w io.Writer) *json.Encoder {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder
}

// Printf is Print for a result that a person reads as one sentence.
func (c *Console) Printf(value any, format string, arguments ...any) error {
	return c.Print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", arguments...) })
}

// Progress tells a person what a slow command is doing, on standard error. With --json it is
// silent, so that a failure is the only line there.
func (c *Console) Progress(format string, arguments ...any) {
	if !c.JSON {
		fmt.Fprintln(c.Err, Text(fmt.Sprintf(format, arguments...)))
	}
}

// Row writes one line of a table inside Print. Each cell stays one cell, whatever it holds.
func Row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Text(fmt.Sprint(cell))
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}

// Text makes someone else's text safe on a terminal and keeps it on one line.
func Text(text string) string { return escape(text, "") }

func escape(text, keep string) string {
	var safe strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) || strings.ContainsRune(keep, r) {
			safe.WriteRune(r)
		} else {
			safe.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return safe.String()
}

// Amount writes a number with its thousands apart, as in 1,000,000.
func Amount(amount uint64) string {
	digits := strconv.FormatUint(amount, 10)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}
