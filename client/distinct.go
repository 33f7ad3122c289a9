package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

// CheckDistinctFields refuses JSON in which an object has a name twice, in any capitals. Readers differ in
// which of the two they take, so one could show what another has not checked.
func CheckDistinctFields(text []byte) error {
	// A level is an open object, or an open list if it has no names.
	type level struct {
		names      map[string]bool
		awaitsName bool
	}
	decoder, open := json.NewDecoder(bytes.NewReader(text)), []level{{}}
	decoder.UseNumber()
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		inner := &open[len(open)-1]
		if name, isText := token.(string); isText && inner.awaitsName {
			// Going both ways also folds letters such as the long s, as package json does.
			folded := strings.ToLower(strings.ToUpper(name))
			if inner.names[folded] {
				return fmt.Errorf("the field %.40q appears twice", name)
			}
			inner.names[folded], inner.awaitsName = true, false
			continue
		}
		inner.awaitsName = inner.names != nil
		switch token {
		case json.Delim('{'):
			open = append(open, level{map[string]bool{}, true})
		case json.Delim('['):
			open = append(open, level{})
		case json.Delim('}'), json.Delim(']'):
			open = open[:len(open)-1]
		}
	}
}
