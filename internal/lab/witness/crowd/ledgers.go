package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"harbor/chain"
	"harbor/internal/lab/witness/record"
)

// findLedgers asks the provider which ledgers run, since a home need not hold them all.
func (c *Crowd) findLedgers(ctx context.Context, providers []string, setup *record.Setup) error {
	type place struct {
		From chain.LedgerID `json:"from"`
	}
	for next := new(place); next != nil; {
		var page struct {
			Ledgers []struct {
				ID    chain.LedgerID `json:"id"`
				State string         `json:"state"`
			} `json:"ledgers"`
			Next *place `json:"next"`
		}
		if err := askBeforeRecording(ctx, providers, "ledgers", next, &page); err != nil {
			return err
		}
		for _, listed := range page.Ledgers {
			if listed.State == "running" {
				if err := c.addLedger(ctx, providers, listed.ID, setup); err != nil {
					return err
				}
			}
		}
		next = page.Next
	}
	for _, name := range c.config.Consumers {
		if !slices.Contains(setup.Watched, name) {
			return fmt.Errorf("no ledger named %q is running", name)
		}
	}
	return nil
}

// addLedger prefers the home's genesis to a node's word.
func (c *Crowd) addLedger(ctx context.Context, providers []string, id chain.LedgerID, setup *record.Setup) error {
	var genesis chain.Genesis
	err := readJSON(filepath.Join(c.config.Home, "genesis", fmt.Sprint(id, ".json")), &genesis)
	if id != chain.ProviderID && errors.Is(err, fs.ErrNotExist) {
		err = askBeforeRecording(ctx, providers, "genesis", map[string]chain.LedgerID{"id": id}, &genesis)
	}
	if err != nil {
		return err
	}
	setup.Geneses = append(setup.Geneses, genesis)
	if id == chain.ProviderID || len(c.config.Consumers) == 0 || slices.Contains(c.config.Consumers, genesis.Name) {
		setup.Watched = append(setup.Watched, genesis.Name)
		c.ledgers = append(c.ledgers, &ledger{genesis: genesis})
	}
	return nil
}

// askBeforeRecording runs a query of the provider for the setup, with which a record begins.
func askBeforeRecording(ctx context.Context, providers []string, name string, question, into any) error {
	text, _ := json.Marshal(question) // Neither it nor a Request holds anything that can fail to encode.
	request, _ := json.Marshal(record.Request{Name: name, RequestJSON: string(text)})
	if len(providers) > 0 && persist(ctx, func(attempt int) bool {
		var answer record.Answer
		reply, err := (&node{url: providers[attempt%len(providers)]}).post(ctx, "Query", "application/json", request)
		return err == nil && json.Unmarshal(reply, &answer) == nil && json.Unmarshal([]byte(answer.AnswerJSON), into) == nil
	}) {
		return nil
	}
	return fmt.Errorf("none of the profile's %d provider nodes answers the query %s", len(providers), name)
}
