package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"harbor/apps/items"
	"harbor/chain"
	"harbor/internal/host/console"
)

func (p *program) itemCommand() *cobra.Command {
	return console.Group("item", "Mint, give and trade game items",
		p.mintCommand(), p.giveCommand(),
		p.itemChange(&cobra.Command{
			Use:     "burn",
			Short:   "Destroy an item for good",
			Example: "  harbor item burn --ledger tessel --from alice --item 7",
		}, "Burned", func(id items.ID) (chain.Operation, error) { return items.Burn.With(items.Choice{Item: id}), nil }),
		p.tradeCommand(&cobra.Command{
			Use:     "sell",
			Short:   "Offer an item to anyone at a price",
			Example: "  harbor item sell --ledger tessel --from alice --item 7 --price 100",
		}, "Offered", items.Sell.With),
		p.itemChange(&cobra.Command{
			Use:     "cancel",
			Short:   "Withdraw the offer of an item",
			Example: "  harbor item cancel --ledger tessel --from alice --item 7",
		}, "Withdrew the offer of", func(id items.ID) (chain.Operation, error) { return items.Cancel.With(items.Choice{Item: id}), nil }),
		p.tradeCommand(&cobra.Command{
			Use:     "buy",
			Short:   "Buy an item, if it is offered at exactly this price",
			Example: "  harbor item buy --ledger tessel --from bob --item 7 --price 100",
		}, "Bought", items.Buy.With),
		p.itemShowCommand(), p.itemListCommand(),
	)
}

func itemFlag(command *cobra.Command) *uint64 {
	id := numberFlag(command, "item", "the item's id")
	console.Require(command, "item")
	return id
}

// itemChange makes command send one operation on the item that --item names.
func (p *program) itemChange(command *cobra.Command, did string, operationOn func(items.ID) (chain.Operation, error)) *cobra.Command {
	s, ledger, id := p.sending(command), ledgerFlag(command), itemFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		operation, err := operationOn(items.ID(*id))
		if err != nil {
			return err
		}
		return s.send(command.Context(), *ledger, fmt.Sprintf("%s item %d", did, *id), operation)
	}
	return command
}

func (p *program) mintCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "mint",
		Short:   "Make an item, under an id that has never been used",
		Example: "  harbor item mint --ledger tessel --from alice --item 7 --attribute kind=sword --attribute rarity=epic",
	}
	to := command.Flags().String("to", "", "the first owner's `account` (default the sender)")
	pairs := command.Flags().StringArray("attribute", nil, "a `name=value` that the item keeps for ever; may be repeated")
	return p.itemChange(command, "Minted", func(id items.ID) (_ chain.Operation, err error) {
		minting, traits := items.Minting{Item: id}, map[string]string{}
		for _, pair := range *pairs {
			name, value, found := strings.Cut(pair, "=")
			if _, repeated := traits[name]; repeated || !found {
				return chain.Operation{}, fmt.Errorf("--attribute %.60q must be a name=value, with a name not given before", pair)
			}
			traits[name] = value
		}
		if command.Flags().Changed("to") {
			minting.To, err = p.Home.Account(*to)
		}
		minting.Attributes = items.AttributesOf(traits)
		return items.Mint.With(minting), cmp.Or(err, minting.Check())
	})
}

func (p *program) giveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "give",
		Short:   "Hand an item to another account",
		Example: "  harbor item give --ledger tessel --from alice --item 7 --to bob",
	}
	to := requiredFlag(command, "to", "the next owner's `account`")
	return p.itemChange(command, "Gave", func(id items.ID) (chain.Operation, error) {
		recipient, err := p.Home.Account(*to)
		return items.Give.With(items.Gift{Item: id, To: recipient}), err
	})
}

func (p *program) tradeCommand(command *cobra.Command, did string, with func(items.Offer) chain.Operation) *cobra.Command {
	price := amountFlag(command, "price", "the item's price")
	return p.itemChange(command, did, func(id items.ID) (chain.Operation, error) {
		return with(items.Offer{Item: id, Price: *price}), nil
	})
}

func (p *program) itemShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show",
		Short:   "Show an item's owner, price and attributes",
		Example: "  harbor item show --ledger tessel --item 7",
	}
	ledger, id := ledgerFlag(command), itemFlag(command)
	unusedFlags(command, "from")
	command.RunE = func(command *cobra.Command, _ []string) error {
		answer, err := askBuiltIn(command.Context(), p, *ledger, items.Show, items.Choice{Item: items.ID(*id)})
		if errors.Is(err, items.ErrNoItem) {
			return fmt.Errorf("%w; `harbor item list` shows an account's items", err)
		}
		if err != nil {
			return err
		}
		return p.Print(struct {
			items.Item
			reading
		}{answer.Value, answer.reading}, func(w io.Writer) { describeItems(w, p.addressBook(), answer.Value) })
	}
	return command
}

func (p *program) itemListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list [ACCOUNT]",
		Short:   "List an account's items",
		Example: "  harbor item list alice --ledger tessel",
	}
	ledger, account := ledgerFlag(command), p.accountFlags(command)
	unusedFlags(command, "item")
	command.RunE = func(command *cobra.Command, args []string) error {
		owner, err := account(args)
		if err != nil {
			return err
		}
		list := struct {
			Owner chain.Address `json:"owner"`
			Items []items.Item  `json:"items"`
			reading
		}{Owner: owner, Items: []items.Item{}}
		query, err := builtInQueryOn(command.Context(), p, *ledger, items.List)
		if err != nil {
			return err
		}
		for request, more := (items.ListRequest{Owner: owner}), true; more; {
			page, err := query.ask(command.Context(), request)
			if err != nil {
				return err
			}
			list.Items, list.reading = append(list.Items, page.Value.Items...), page.reading
			request.From, more = page.Value.Next, page.Value.Next > request.From
		}
		book := p.addressBook()
		if len(list.Items) == 0 {
			return p.Printf(list, "%s has no items on %s.", book.name(owner), list.Ledger)
		}
		return p.Print(list, func(w io.Writer) { describeItems(w, book, list.Items...) })
	}
	return command
}

func describeItems(w io.Writer, book addressBook, all ...items.Item) {
	console.Row(w, "ITEM", "OWNER", "MINTER", "PRICE", "ATTRIBUTES")
	for _, item := range all {
		price := "-"
		if item.Price > 0 {
			price = console.Amount(item.Price)
		}
		attributes := joinNames(item.Attributes, func(a items.Attribute) string { return a.Name + "=" + a.Value })
		console.Row(w, item.ID, book.name(item.Owner), book.name(item.Minter), price, cmp.Or(attributes, "-"))
	}
}
