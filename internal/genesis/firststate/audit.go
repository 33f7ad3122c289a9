package firststate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
)

// The bank's layout, which an audit must know to refuse what the bank would never have written.
const (
	balancePrefix = app.BankNamespace + "/"
	supplyKey     = app.BankNamespace + "supply"
)

var abroadKey = balancePrefix + string(chain.Abroad[:])

// An audit refuses a state with anything but an application's data, well-formed balances that add
// up to the supply, and a successor's inheritance. The bank relies on that sum to rule out overflow.
type audit struct {
	supply, sum uint64
	// credit is the sum of all fee credit, and backing the balance that must pay it.
	credit, backing uint64
	inheritance     app.Inheritance
	hasKeys         bool
	// flaw is the first entry that is not valid.
	flaw error
}

func (a *audit) add(key, value []byte) {
	if a.flaw != nil {
		return
	}
	var err error
	switch account, isBalance := bytes.CutPrefix(key, []byte(balancePrefix)); {
	case bytes.HasPrefix(key, []byte(app.Namespace)):
	case string(key) == supplyKey:
		a.supply, err = readAmount(value)
	case isBalance && len(account) == len(chain.Address{}) && !chain.Address(account).IsZero():
		var balance uint64
		balance, err = readAmount(value)
		if a.sum += balance; a.sum > chain.MaxAmount {
			err = fmt.Errorf("it takes the sum of the balances past %d", chain.MaxAmount)
		}
		if chain.Address(account) == chain.CreditPool {
			a.backing = balance
		}
	case app.IsCredit(key):
		var credit uint64
		credit, err = app.ReadCredit(key, value)
		a.credit = min(a.credit+credit, chain.MaxAmount+1)
	case app.IsOfKeys(key):
		a.hasKeys, err = true, app.CheckEntryOfKeys(key, value)
	case app.IsInheritance(key):
		err = a.inheritance.Add(key, value)
	default:
		err = errors.New("it is neither a balance nor an application's")
	}
	if err != nil {
		a.flaw = fmt.Errorf("entry %.40q: %w", key, err)
	}
}

func (a *audit) verdict() (chain.Succession, error) {
	switch {
	case a.flaw != nil:
		return chain.Succession{}, a.flaw
	case a.sum != a.supply:
		return chain.Succession{}, fmt.Errorf("its balances add up to %d, but its supply is %d", a.sum, a.supply)
	case a.credit > a.backing:
		return chain.Succession{}, fmt.Errorf("its accounts have %d of fee credit, and only %d is set aside for it", a.credit, a.backing)
	}
	return a.inheritance.Succession()
}

func readAmount(value []byte) (uint64, error) {
	amount, _ := binary.Uvarint(value)
	if amount > chain.MaxAmount || !bytes.Equal(value, binary.AppendUvarint(nil, amount)) {
		return 0, errors.New("its value is not an amount")
	}
	return amount, nil
}
