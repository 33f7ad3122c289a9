package console

import (
	"bytes"
)

// wholeWrite is the most that a pipe on Linux takes all at once or not at all.
const wholeWrite = 4096

// PrintLines writes part of a stream, a line for each value: its JSON, or else what describe returns.
// A write holds many lines but only whole ones, so a reader gets no half line if the program is killed.
func PrintLines[T any](c *Console, values []T, describe func(T) string) error {
	var lines bytes.Buffer
	encoder := newEncoder(&lines)
	for _, value := range values {
		earlier := lines.Len()
		if !c.JSON {
			lines.WriteString(Text(describe(value)) + "\n")
		} else if err := encoder.Encode(value); err != nil {
			return err
		}
		if lines.Len() > wholeWrite {
			if _, err := c.Out.Write(lines.Next(earlier)); err != nil {
				return err
			}
		}
	}
	_, err := lines.WriteTo(c.Out)
	return err
}
