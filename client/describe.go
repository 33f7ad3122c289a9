package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"harbor/api/harborv1"
	"harbor/app/schema"
)

var errUnconfirmed = errors.New("no second node gives the same description of the application")

// Describe returns what nodes say of the ledger's operations and queries, for a program that lacks the
// application's code. No block commits to that, and a false one could reorder the arguments that a key
// signs. So two nodes must give the same, unless the client knows only one.
func (l *Ledger) Describe(ctx context.Context) (*schema.Application, error) {
	var mu sync.Mutex
	witnesses := map[string]*node{}
	text, err := ask(ctx, l, 0, func(ctx context.Context, n *node) (string, error) {
		// Nothing else would show that the port has passed to another ledger.
		if _, err := l.askStatus(ctx, n); err != nil {
			return "", err
		}
		response, err := n.service().GetApplication(ctx, &harborv1.GetApplicationRequest{})
		if err != nil || len(l.nodes) == 1 {
			return response.GetDescriptionJson(), err
		}
		mu.Lock()
		defer mu.Unlock()
		if first := witnesses[response.DescriptionJson]; first != nil && first.url != n.url {
			return response.DescriptionJson, nil
		}
		witnesses[response.DescriptionJson] = n
		return "", errUnconfirmed
	})
	if err != nil {
		return nil, err
	}
	described := new(schema.Application)
	if err := json.Unmarshal([]byte(text), described); err != nil {
		return nil, fmt.Errorf("the description of %s's application is malformed: %w", l.name, err)
	}
	return described, nil
}
