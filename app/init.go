package app

import (
	"harbor/chain"
)

// WithSettings makes an Application.Init whose settings are a T. They are read like a query's request, so an unknown
// field is refused, and a launch without settings gives the zero T.
func WithSettings[T any](initialize func(*Context, T) error) func(*Context, []byte) error {
	return func(c *Context, text []byte) error {
		settings, err := decodeJSON[T](text)
		if err != nil {
			return err
		}
		return initialize(c, settings)
	}
}

// Initialize is for programs that build first states. It runs Init on one that has its first funds.
func (a *Application) Initialize(firstState Store, version uint32, launcher chain.Address, settings []byte) error {
	if a.Init == nil {
		if len(settings) > 0 {
			return ErrInvalid.Because("%s has no Init, so it takes no settings", a.Name)
		}
		return nil
	}
	run := NewRun(firstState).Serve(a)
	c := run.Context(Namespace, Moment{Version: version, Rules: chain.NewestRules})
	c.Sender = launcher
	_, err := run.Try(QueryWork, func() error {
		if err := a.Init(c, settings); err != nil {
			return err
		}
		if SuccessionOf(firstState) != (chain.Succession{}) {
			return ErrNotAllowed.Because("Init cannot send funds to another ledger")
		}
		return nil
	})
	return err
}
