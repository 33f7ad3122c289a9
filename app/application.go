package app

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"harbor/chain"
)

// An Application is the rules of a ledger.
type Application struct {
	// Name is what a launch calls the application.
	Name string
	// Version is the newest version of the rules that this code can run, from 1. The code keeps
	// the behaviour of each earlier one behind View.Version, so that old blocks still replay.
	// A module need not, since nodes keep the module of each version.
	Version    uint32
	Operations []AnyOperation
	Queries    []AnyQuery
	// Init, if set, runs once as the first state is built, after the launch's accounts are funded. Sender is the
	// launcher, and settings is the JSON of --init: see WithSettings. If it fails, nothing is launched.
	Init func(c *Context, settings []byte) error
	// EveryBlock, if set, runs after the transactions of each block that may hold some. Like an
	// operation it is metered, and if it fails it changes nothing: nodes log that, and the block's own
	// result has the failure's code.
	EveryBlock func(*Context) error
	// OnArrival, if set, runs once a transfer from another ledger is in its recipient's account. If it
	// fails, all that it did is undone and the transfer goes back with the failure's code.
	OnArrival func(*Context, chain.Transfer) error
	// OnReturn, if set, runs once a transfer from this ledger is back in its sender's account. If it
	// fails, all that it did is undone and the funds stay.
	OnReturn func(*Context, chain.Transfer) error
	// IsKeyless, if set, picks out the application's own accounts, such as an escrow. A user's payment
	// to one fails, and a transfer to one goes back unless OnArrival moves the funds on.
	IsKeyless func(*View, chain.Address) bool
	// CheckMove, if set, can refuse any movement of any asset, whichever operation makes it, but for fees and returns.
	// It runs before the balances change.
	CheckMove func(*View, Movement) error
	// Module is not for builders. Harbor sets it to the hash of the module that the application runs in.
	Module chain.Hash
	// Interpreted is not for builders. Harbor sets it for a compiled module, and it gives the same module without
	// the compiler. A node turns to that when it disagrees with a certified block.
	Interpreted func() (*Application, error)
	// NewTape is not for builders. Harbor sets it for a module.
	NewTape func() Tape
}

// Check refuses an application that could not run.
func (a *Application) Check() error {
	if err := chain.CheckName(a.Name); err != nil {
		return fmt.Errorf("application %w", err)
	}
	if a.Version == 0 {
		return fmt.Errorf("application %s needs a Version of 1 or more", a.Name)
	}
	for _, operation := range a.Operations {
		if a.Operation(operation.Kind()) != operation {
			return fmt.Errorf("application %s has two operations of kind %q", a.Name, operation.Kind())
		}
		if err := operation.CheckDecoders(); err != nil {
			return fmt.Errorf("in the arguments of %s's operation %q, %w", a.Name, operation.Kind(), err)
		}
	}
	for _, query := range a.Queries {
		if a.Query(query.Name()) != query {
			return fmt.Errorf("application %s has two queries named %q", a.Name, query.Name())
		}
	}
	return a.checkCollections()
}

// Reaction returns OnReturn, which may be nil, for a transfer that has come back. Otherwise it returns
// what runs OnArrival and guards the accounts that have no key.
func (a *Application) Reaction(t *chain.Transfer) func(*Context, chain.Transfer) error {
	if t.Refusal != "" {
		return a.OnReturn
	}
	return a.arrive
}

// Operation returns the operation of a kind, or nil. Every application has SendTransfer, PayAsset, Sponsor, an issuer's and those on an account's keys.
func (a *Application) Operation(kind string) AnyOperation {
	for _, operation := range a.Operations {
		if operation.Kind() == kind {
			return operation
		}
	}
	for _, operation := range commonOperations {
		if operation.Kind() == kind {
			return operation
		}
	}
	return nil
}

// freesFunds reports whether users may move the ledger's own currency with the operations of every ledger.
func (a *Application) freesFunds(at *Moment) bool {
	return slices.ContainsFunc(a.Operations, func(operation AnyOperation) bool {
		marked, can := operation.(interface{ FreesFunds(*Moment) bool })
		return can && marked.FreesFunds(at)
	})
}

// AllQueries returns the queries that every application has, and then its own.
func (a *Application) AllQueries() []AnyQuery {
	return slices.Concat(commonQueries, a.Queries)
}

var commonQueries = []AnyQuery{Balance, Supply, Assets, TraceTransfer, FeeCredit, OwnCurrency, Bans, AccountKeys, ProposedIntent}

// IsCommon reports whether every application has a query. No version of an application changes such a query's answers.
func IsCommon(query AnyQuery) bool { return slices.Contains(commonQueries, query) }

// Query returns the one of AllQueries that has a name, or nil.
func (a *Application) Query(name string) AnyQuery {
	for _, query := range a.AllQueries() {
		if query.Name() == name {
			return query
		}
	}
	return nil
}

func decodeJSON[T any](text []byte) (value T, err error) {
	if len(text) == 0 {
		return value, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		return value, ErrInvalid.Because("%v", err)
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return value, ErrInvalid.Because("text follows the JSON value")
	}
	return value, nil
}

func mustBeName(name string) {
	if err := chain.CheckName(name); err != nil {
		panic("app: " + err.Error())
	}
}
